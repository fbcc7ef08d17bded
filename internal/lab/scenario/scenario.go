// Package scenario stages the three failures that only appear at scale, on a
// cluster that holds a generated corpus. The corpus's size sets theirs.
//
// A wrong answer fails a scenario. A figure that misses its goal is printed as a
// miss and doesn't, since speed depends on the machine.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

// Stage is where a scenario runs.
type Stage struct {
	*load.Player
	// Data is the folder of a `spur up` on this machine, or "". With it, memory is measured.
	Data string
	// Kill makes the scenario kill processes of that cluster as it goes.
	Kill bool
	// Repeats is how many times each operation is timed.
	Repeats int
	Out     io.Writer
}

func (s *Stage) note(format string, args ...any) { fmt.Fprintf(s.Out, "      "+format+"\n", args...) }

func (s *Stage) goal(met bool, format string, args ...any) {
	verdict := "met   "
	if !met {
		verdict = "MISS  "
	}
	fmt.Fprintf(s.Out, verdict+format+"\n", args...)
}

// within reports on the goal that one wait is at most limit times another.
func (s *Stage) within(limit float64, what string, ms float64, than string, baseMS float64) {
	s.goal(ms <= limit*baseMS && !math.IsInf(baseMS, 1), "%s: %s ms, %.2fx the %s ms %s (goal %gx)", what, load.Number(ms), ms/baseMS, load.Number(baseMS), than, limit)
}

func medianMS(waits []time.Duration) float64 {
	return load.Milliseconds(load.Quantile(slices.Sorted(slices.Values(waits)), 0.5))
}

// timeSearch returns the median wait for a query, and its last answer.
func (s *Stage) timeSearch(ctx context.Context, token, query string) (ms float64, answer *api.SearchResponse, err error) {
	var waits []time.Duration
	for range s.Repeats {
		start := time.Now()
		answer, err = s.Search(ctx, token, api.SearchRequest{Query: query})
		waits = append(waits, time.Since(start))
	}
	return medianMS(waits), answer, err
}

// processes returns the local cluster's processes of a role, or of every role for "".
func (s *Stage) processes(role string) ([]local.Process, error) {
	if s.Data == "" {
		return nil, nil
	}
	all, err := local.Processes(s.Data)
	return slices.DeleteFunc(all, func(p local.Process) bool { return role != "" && p.Role != role }), err
}

// kill kills up to n processes of a role, if the stage says to.
func (s *Stage) kill(role string, n int) error {
	if !s.Kill {
		return nil
	}
	victims, err := s.processes(role)
	for _, victim := range victims[:min(n, len(victims))] {
		s.note("killing %s", victim.Name)
		err = errors.Join(err, victim.Kill())
	}
	return err
}

// watchMemory returns a function that stops watching, and gives the most megabytes that one process of each role had.
func (s *Stage) watchMemory() (stop func() memory) {
	peak, done := memory{}, make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			all, _ := s.processes("") // A process that can't be read is between two lives.
			for _, process := range all {
				if usage, err := process.Usage(); err == nil {
					peak[process.Role] = max(peak[process.Role], usage.Memory/1e6)
				}
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	return sync.OnceValue(func() memory {
		close(done)
		watcher.Wait()
		return peak
	})
}

// memory is megabytes by role.
type memory map[string]int64

func (m memory) String() string {
	if len(m) == 0 {
		return "memory not measured"
	}
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf("%s %d", role, m[role]))
	}
	return "peak MB of a process: " + strings.Join(parts, ", ")
}

// timings is how long pushes took.
type timings struct{ acknowledged, searchable []time.Duration }

// edit changes one file, and returns once that is searchable.
//
// The commit is the repository's generated one with a note added, as in
// "rev3+deleted". The edit that undoes it has no note, and so returns the repository
// to a commit that later runs can check.
func (s *Stage) edit(ctx context.Context, repo, note string, file corpus.File, took *timings) error {
	state, err := s.Repo(ctx, repo)
	if err != nil {
		return err
	}
	commit, _, _ := strings.Cut(state.AcknowledgedCommit, "+")
	if note != "" {
		commit += "+" + note
	}
	start := time.Now()
	header := api.PushHeader{Repo: repo, Commit: commit, Base: &state.AcknowledgedCommit, Files: 1}
	if _, err := s.Push(ctx, load.Push{Header: header, Files: slices.Values([]corpus.File{file})}); err != nil {
		return fmt.Errorf("pushing %s to %s: %w", commit, repo, err)
	}
	took.acknowledged = append(took.acknowledged, time.Since(start))
	err = s.awaitIndexed(ctx, repo, commit)
	took.searchable = append(took.searchable, time.Since(start))
	return err
}

func (s *Stage) awaitIndexed(ctx context.Context, repo, commit string) error {
	// Polling slows down as it goes on, so it is fine-grained for a small push and cheap for a huge one.
	for start := time.Now(); ; time.Sleep(time.Millisecond + min(time.Since(start)/50, 100*time.Millisecond)) {
		if state, err := s.Repo(ctx, repo); err != nil || state.IndexedCommit == commit {
			return err
		}
	}
}

// comparePushes reports on the goal that one kind of push costs at most limit times another.
func (s *Stage) comparePushes(limit float64, what string, took timings, than string, base timings) {
	s.within(limit, what+", acknowledged", medianMS(took.acknowledged), than, medianMS(base.acknowledged))
	s.within(limit, what+", searchable", medianMS(took.searchable), than, medianMS(base.searchable))
}

// export returns how many times a complete export names each repository.
func (s *Stage) export(ctx context.Context, query, blob string) (counts map[string]int, err error) {
	start, stop := time.Now(), s.watchMemory()
	defer stop()
	var done *api.ExportDone
	strays := 0
	err = s.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
		counts, strays = map[string]int{}, 0
		done, err = server.Export(ctx, query, func(file *api.ExportFile) error {
			counts[file.Repo]++
			if file.Blob != blob {
				strays++
			}
			return nil
		})
		return err
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("exporting %s: %w", query, err)
	case done.Partial || strays > 0:
		return nil, fmt.Errorf("the export of %s has %d files of another blob, and partial reasons %q", query, strays, done.PartialReasons)
	}
	s.note("exported %d locations in %.1f s; %v", done.Files, time.Since(start).Seconds(), stop())
	return counts, nil
}
