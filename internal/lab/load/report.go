package load

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/queries"
)

var writeClasses = []string{ClassAcknowledged, ClassSearchable, ClassPush, ClassImport, ClassSettings}

func (s Sample) weak() bool { return queries.IsWeak(s.Class) || s.Class == ClassFlood }

func (s Sample) in(class string) bool {
	return s.Class == class || class == ClassOrdinary && !s.weak() && !slices.Contains(writeClasses, s.Class)
}

// Bad reports whether the request was refused, cut short, wrong or never answered.
func (s Sample) Bad() bool {
	return s.Outcome != OutcomeOK || slices.Contains(s.Reasons, api.ReasonBudget)
}

// Summary is the waits of one class. A bad request's is endless, except
// that a weak regex may be refused, and then the refusal is timed.
type Summary struct {
	// These are sorted. badWaits holds how long the bad requests really took.
	waits, badWaits []time.Duration
	Bad             int
}

// Summarize summarizes the samples of a class.
func Summarize(samples []Sample, class string) Summary {
	var sum Summary
	for _, s := range samples {
		if !s.in(class) {
			continue
		}
		if s.Bad() {
			sum.Bad++
			sum.badWaits = append(sum.badWaits, s.Wait)
			if !s.weak() || s.Outcome == OutcomeDropped {
				s.Wait = Endless
			}
		}
		sum.waits = append(sum.waits, s.Wait)
	}
	slices.Sort(sum.waits)
	slices.Sort(sum.badWaits)
	return sum
}

// Count returns the number of requests.
func (s Summary) Count() int { return len(s.waits) }

// MS returns a quantile of the waits, in milliseconds.
func (s Summary) MS(q float64) float64 { return Milliseconds(Quantile(s.waits, q)) }

// BadMS returns a quantile of the times after which the bad requests ended, in milliseconds.
func (s Summary) BadMS(q float64) float64 { return Milliseconds(Quantile(s.badWaits, q)) }

// Between returns the samples that were due in [from, to), of a list in order of Due.
func Between(samples []Sample, from, to time.Time) []Sample {
	at := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(samples, t, func(s Sample, t time.Time) int { return s.Due.Compare(t) })
		return i
	}
	return samples[at(from):max(at(from), at(to))]
}

// windows yields the samples of each step of time, and how long after the first sample it starts.
func windows(samples []Sample, step time.Duration) iter.Seq2[time.Duration, []Sample] {
	return func(yield func(time.Duration, []Sample) bool) {
		for at := time.Duration(0); len(samples) > 0 && at <= span(samples); at += step {
			from := samples[0].Due.Add(at)
			if !yield(at, Between(samples, from, from.Add(step))) {
				return
			}
		}
	}
}

func span(samples []Sample) time.Duration { return samples[len(samples)-1].Due.Sub(samples[0].Due) }

// WriteReport writes a table of the classes, for samples in order of Due.
func WriteReport(w io.Writer, samples []Sample) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "class\tcount\tp50 ms\tp99 ms\tp99.9 ms\tbad\trefusals, failures and partial answers")
	classes := slices.Concat([]string{ClassOrdinary}, queries.Classes, []string{ClassPlanted, ClassRevision, ClassAccess, ClassFlood}, writeClasses)
	for _, class := range classes {
		if sum := Summarize(samples, class); sum.Count() > 0 {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%.2f%%\t%s\n", class, sum.Count(), Number(sum.MS(0.5)), Number(sum.MS(0.99)), Number(sum.MS(0.999)),
				100*float64(sum.Bad)/float64(sum.Count()), Reasons(samples, class))
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	missing := map[int]int{}
	for _, s := range samples {
		if s.Missing > 0 {
			missing[s.Missing]++
		}
	}
	for _, shards := range slices.Sorted(maps.Keys(missing)) {
		fmt.Fprintf(w, "%d answers had %d shards missing\n", missing[shards], shards)
	}
	const step = 5 * time.Second
	for at, window := range windows(samples, step) {
		if sum := Summarize(window, ClassOrdinary); sum.MS(0.99) > 1000 {
			fmt.Fprintf(w, "ordinary p99 first passed 1 s after %v, at %.0f searches/s\n", at, float64(sum.Count())/step.Seconds())
			break
		}
	}
	return nil
}

// Reasons counts why the requests of a class were refused, failed or were partial.
func Reasons(samples []Sample, class string) string {
	counts := map[string]int{}
	for _, s := range samples {
		if !s.in(class) {
			continue
		}
		if s.Outcome != OutcomeOK {
			counts[s.Outcome]++
		}
		for _, reason := range s.Reasons {
			counts[reason]++
		}
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", reason, counts[reason]))
	}
	return strings.Join(parts, ", ")
}

// WriteSeries writes a CSV row for each second, for samples in order of Due.
func WriteSeries(w io.Writer, samples []Sample) error {
	rows := csv.NewWriter(w)
	_ = rows.Write([]string{ // Error reports it.
		"second", "unix", "searches", "bad", "p50_ms", "p99_ms", "most_shards_missing", "pushes", "acknowledged_p99_ms", "searchable_p99_ms",
	})
	for at, window := range windows(samples, time.Second) {
		searches, missing := Summarize(window, ClassOrdinary), 0
		for _, s := range window {
			missing = max(missing, s.Missing)
		}
		_ = rows.Write([]string{
			strconv.Itoa(int(at.Seconds())), strconv.FormatInt(samples[0].Due.Add(at).Unix(), 10),
			strconv.Itoa(searches.Count()), strconv.Itoa(searches.Bad), Number(searches.MS(0.5)), Number(searches.MS(0.99)), strconv.Itoa(missing),
			strconv.Itoa(Summarize(window, ClassPush).Count()), Number(Summarize(window, ClassAcknowledged).MS(0.99)), Number(Summarize(window, ClassSearchable).MS(0.99)),
		})
	}
	rows.Flush()
	return rows.Error()
}
