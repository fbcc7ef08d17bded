package stages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/wait"
)

// scrapesAtOnce reads a thousand processes in about a second.
const scrapesAtOnce = 32

// Report watches the processes with these addresses for metrics, and writes what they did meanwhile.
// With each, it lists every process and not only the median and the busiest of each role.
func Report(ctx context.Context, out io.Writer, addresses []string, watch time.Duration, each bool) error {
	before, _ := scrapeAll(ctx, addresses) // Those that fail are counted below.
	wait.Sleep(ctx, watch)
	after, failure := scrapeAll(ctx, addresses)
	var processes []process
	for i, address := range addresses {
		if before[i].families != nil && after[i].families != nil {
			processes = append(processes, process{address, before[i], after[i]})
		}
	}
	if len(processes) == 0 {
		return errors.Join(errors.New("no process gave its metrics"), failure)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	writeWaits(table, processes)
	writeProcesses(table, processes, each)
	if silent := len(addresses) - len(processes); silent > 0 {
		fmt.Fprintf(table, "\n%d of %d processes gave no metrics\n", silent, len(addresses))
	}
	return table.Flush()
}

// scrapeAll returns a reading for each address, which is empty if it failed, and the first failure.
func scrapeAll(ctx context.Context, addresses []string) ([]reading, error) {
	readings := make([]reading, len(addresses))
	var scrapes errgroup.Group
	scrapes.SetLimit(scrapesAtOnce)
	for i, address := range addresses {
		scrapes.Go(func() error {
			r, err := scrape(ctx, address)
			if err == nil {
				readings[i] = r
			}
			return err
		})
	}
	return readings, scrapes.Wait()
}

func writeWaits(table io.Writer, processes []process) {
	row := func(title, name, value string) {
		h := observed(processes, name, value)
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", title, 1000*h.quantile(0.5), 1000*h.quantile(0.9), 1000*h.quantile(0.99), 1000*h.quantile(0.999))
	}
	fmt.Fprintln(table, "ms\tp50\tp90\tp99\tp99.9")
	for _, stage := range []string{"all", "queue", "begin", "sample", "hits", "lines", "names"} {
		row("a page: "+stage, "spur_search_stage_seconds", stage)
	}
	for _, wait := range []string{"round", "part", "hop", "departure", "calls"} {
		row("a wide search: "+wait, "spur_fanout_wait_seconds", wait)
	}
	for _, where := range []string{"inside", "outside"} {
		row("a call: "+where+" its handler", "spur_shard_call_seconds", where)
	}
	row("a call: for its process's cores", "spur_shard_call_seconds", "queued")
	for _, part := range []string{"wait", "read"} {
		row("a catalog: a begin's "+part, "spur_catalog_begin_seconds", part)
	}
	for _, part := range []string{"store", "log"} {
		row("a catalog: a push's wait for the "+part, "spur_catalog_accept_seconds", part)
	}
	row("a catalog: appending an entry", "spur_catalog_append_seconds", "")
	row("a catalog: applying an entry", "spur_catalog_apply_seconds", "")
	for _, stage := range []string{"repo", "backlog", "resolve", "store", "write", "accept"} {
		row("a push: "+stage, "spur_push_stage_seconds", stage)
	}
	var first, hedges float64
	for _, p := range processes {
		first += p.rate("spur_fanout_calls_total", "first")
		hedges += p.rate("spur_fanout_calls_total", "hedge")
	}
	fmt.Fprintf(table, "\n%.0f calls to shard processes a second, and %.0f hedges\n\n", first, hedges)
}

func (p process) cores() float64 { return p.rate("process_cpu_seconds_total", "") }

func writeProcesses(table io.Writer, processes []process, each bool) {
	slices.SortFunc(processes, func(a, b process) int { return cmp.Compare(a.cores(), b.cores()) })
	byRole := map[string][]process{}
	for _, p := range processes {
		byRole[p.after.role()] = append(byRole[p.after.role()], p)
	}
	row := func(title string, p process) {
		fmt.Fprintf(table, "%s\t%s\t%.2f\t%.0f\t%.1f\t%.1f\n", title, p.address, p.cores(), p.rate("spur_calls_served_total", ""),
			p.rate("spur_shard_feed_messages_total", ""), p.rate("go_memstats_alloc_bytes_total", "")/1e6)
	}
	fmt.Fprintln(table, "process\taddress\tcores\tcalls/s\tfeed messages/s\tallocated MB/s")
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		list := byRole[role]
		if each || len(list) == 1 {
			for _, p := range list {
				row(role, p)
			}
			continue
		}
		row(fmt.Sprintf("%s, median of %d", role, len(list)), list[len(list)/2])
		row(role+", busiest", list[len(list)-1])
	}
}
