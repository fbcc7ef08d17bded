package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Clients is how many searches a throughput run keeps in flight.
const Clients = 16

// Comparison times Spur, and a peer if there is one, in alternating runs.
type Comparison struct {
	// Servers has Spur first.
	Servers []*Server
	Truth   *Truth
	Rounds  int
	// Duration is the least length of a throughput run. A class's run takes a fifth of it.
	Duration time.Duration
	// Brief leaves out all but ordinary queries.
	Brief bool
	Out   io.Writer

	wrong []map[queries.Query]error // by server
}

// figure is one number of a result.
type figure struct {
	name        string
	of          func(*Result) float64
	lowerIsBest bool
}

var (
	rate = figure{"queries/s", (*Result).Rate, false}
	cpu  = figure{"CPU ms a query", (*Result).CPUPerQuery, true}
	p99  = figure{"one client's p99 ms", func(r *Result) float64 { return load.Milliseconds(load.Quantile(r.Waits, 0.99)) }, true}
)

// Print prints the table for a list of queries. It fails if Spur gave a wrong answer.
func (c *Comparison) Print(ctx context.Context, title string, list []queries.Query) error {
	table := tabwriter.NewWriter(c.Out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "%s: median (range) of %d runs", title, c.Rounds)
	c.wrong = nil
	for _, server := range c.Servers {
		fmt.Fprintf(table, "\t%s", server.Name)
		c.wrong = append(c.wrong, map[queries.Query]error{})
	}
	if len(c.Servers) > 1 {
		fmt.Fprint(table, "\tSpur's gain")
	}
	fmt.Fprintln(table)

	type row struct {
		name    string
		run     Run
		figures []figure
	}
	ordinary := queries.Where(list, queries.Query.Ordinary)
	rows := []row{
		{"ordinary", Run{Queries: ordinary, Clients: Clients, AtLeast: c.Duration}, []figure{rate, cpu}},
		{"literals", Run{Queries: queries.Where(list, queries.Query.Literal), Clients: Clients, AtLeast: c.Duration}, []figure{rate}},
		{"export of ordinary", Run{Queries: ordinary, Export: true, Clients: Clients, AtLeast: c.Duration}, []figure{rate, cpu}},
	}
	for _, class := range queries.Classes {
		ofClass := queries.Where(list, func(q queries.Query) bool { return q.Class == class })
		rows = append(rows, row{class, Run{Queries: ofClass, Clients: 1, AtLeast: c.Duration / 5}, []figure{cpu, p99}})
	}
	if c.Brief {
		rows = slices.DeleteFunc(rows, func(r row) bool { return !strings.HasSuffix(r.name, "ordinary") })
	}
	if _, err := c.alternate(ctx, Run{Queries: ordinary, Clients: Clients}, 1); err != nil { // to warm both up
		return err
	}
	for _, row := range slices.DeleteFunc(rows, func(r row) bool { return len(r.run.Queries) == 0 }) {
		results, err := c.alternate(ctx, row.run, c.Rounds)
		if err != nil {
			return err
		}
		for _, f := range row.figures {
			printFigure(table, fmt.Sprintf("%s (%d)", row.name, len(row.run.Queries)), f, results)
		}
	}
	fmt.Fprint(table, "queries ever refused, cut short or wrong")
	for _, wrong := range c.wrong {
		fmt.Fprintf(table, "\t%d", len(wrong))
	}
	fmt.Fprintln(table)
	if err := table.Flush(); err != nil {
		return err
	}
	return ReportWrong(c.Out, c.wrong[0])
}

// alternate returns each server's results.
func (c *Comparison) alternate(ctx context.Context, run Run, rounds int) ([][]*Result, error) {
	results := make([][]*Result, len(c.Servers))
	for range rounds {
		for i, server := range c.Servers {
			result, err := run.On(ctx, server, c.Truth)
			if err != nil {
				return nil, err
			}
			results[i] = append(results[i], result)
			maps.Copy(c.wrong[i], result.Wrong)
		}
	}
	return results, nil
}

func printFigure(table io.Writer, row string, f figure, byServer [][]*Result) {
	fmt.Fprintf(table, "%s, %s", row, f.name)
	var medians []float64
	for _, results := range byServer {
		var values []float64
		for _, result := range results {
			values = append(values, f.of(result))
		}
		slices.Sort(values)
		median := load.Quantile(values, 0.5)
		medians = append(medians, median)
		fmt.Fprintf(table, "\t%s (%s-%s)", load.Number(median), load.Number(values[0]), load.Number(values[len(values)-1]))
	}
	if f.lowerIsBest {
		slices.Reverse(medians)
	}
	if len(medians) > 1 && medians[0] > 0 && medians[1] > 0 {
		fmt.Fprintf(table, "\t%.1fx", medians[0]/medians[1])
	}
	fmt.Fprintln(table)
}

// ReportWrong prints what went wrong. It fails unless that was only weak queries being refused or cut short.
func ReportWrong(out io.Writer, wrong map[queries.Query]error) error {
	failed := 0
	for q, err := range wrong {
		fmt.Fprintf(out, "  %s: %v\n", q, err)
		if !q.Weak() || !api.HasCode(err, api.CodeTooBroad) {
			failed++
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d queries were refused, cut short or answered wrongly", failed)
	}
	return nil
}
