package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Run is a closed loop over a list of queries. It ends only between passes, so
// a slow server and a fast one answer the same mix.
type Run struct {
	Queries []queries.Query
	Export  bool
	Clients int
	AtLeast time.Duration
}

// Result is what a run measured.
type Result struct {
	Elapsed time.Duration
	Waits   []time.Duration // sorted
	// CPU is by the name of the process.
	CPU map[string]time.Duration
	// Wrong has an error for each query that was ever refused, cut short or answered wrongly.
	Wrong map[queries.Query]error
}

// Rate returns the queries a second.
func (r *Result) Rate() float64 { return float64(len(r.Waits)) / r.Elapsed.Seconds() }

// CPUPerQuery returns the mean, summed over the processes, in milliseconds.
func (r *Result) CPUPerQuery() float64 {
	var sum time.Duration
	for _, used := range r.CPU {
		sum += used
	}
	return load.Milliseconds(sum) / float64(len(r.Waits))
}

// answerKey identifies what a server said to a query.
type answerKey struct {
	query queries.Query
	hash  uint64
}

// runner is the state that a run's clients share.
type runner struct {
	Run
	server *Server
	start  time.Time

	mu      sync.Mutex
	sent    int
	result  Result
	answers map[answerKey][]byte
}

// On times the run on a server, and then checks each distinct answer.
func (r Run) On(ctx context.Context, server *Server, truth *Truth) (*Result, error) {
	if len(r.Queries) == 0 || r.Clients < 1 {
		return nil, fmt.Errorf("a run needs a client, and queries; their classes are %s", strings.Join(queries.Classes, ", "))
	}
	r.Queries = slices.Clone(r.Queries)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(r.Queries), func(i, j int) { r.Queries[i], r.Queries[j] = r.Queries[j], r.Queries[i] })
	run := &runner{
		Run: r, server: server, answers: map[answerKey][]byte{},
		result: Result{CPU: map[string]time.Duration{}, Wrong: map[queries.Query]error{}},
	}
	if err := run.addCPU(-1); err != nil {
		return nil, err
	}
	run.start = time.Now()
	if err := load.Each(ctx, r.Clients, load.Range(r.Clients), run.client); err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	run.result.Elapsed = time.Since(run.start)
	if err := run.addCPU(1); err != nil {
		return nil, err
	}
	slices.Sort(run.result.Waits)
	return &run.result, load.Each(ctx, runtime.GOMAXPROCS(0), maps.Keys(run.answers), func(_ context.Context, key answerKey) error {
		if err := server.Protocol.check(truth, key.query, r.Export, run.answers[key]); err != nil {
			run.mu.Lock()
			defer run.mu.Unlock()
			run.result.Wrong[key.query] = err
		}
		return nil
	})
}

func (r *runner) addCPU(sign time.Duration) error {
	for _, process := range r.server.Processes {
		usage, err := process.Usage()
		if err != nil {
			return fmt.Errorf("reading the CPU time of %s: %w", process.Name, err)
		}
		r.result.CPU[process.Name] += sign * usage.CPU
	}
	return nil
}

func (r *runner) next() (queries.Query, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := r.sent % len(r.Queries)
	if at == 0 && r.sent > 0 && time.Since(r.start) >= r.AtLeast {
		return queries.Query{}, false
	}
	r.sent++
	return r.Queries[at], true
}

func (r *runner) client(ctx context.Context, _ int) error {
	link, err := r.server.connect()
	if err != nil {
		return err
	}
	defer link.close()
	var answer bytes.Buffer
	for {
		q, ok := r.next()
		if !ok {
			return nil
		}
		answer.Reset()
		began := time.Now()
		err := r.server.Protocol.ask(ctx, link, q, r.Export, &answer)
		wait := time.Since(began)
		if _, refused := errors.AsType[*api.Error](err); err != nil && !refused {
			return err
		}
		key := answerKey{q, xxhash.Sum64(r.server.Protocol.stable(answer.Bytes()))}

		r.mu.Lock()
		r.result.Waits = append(r.result.Waits, wait)
		_, seen := r.answers[key]
		if err != nil {
			r.result.Wrong[q] = err
		}
		r.mu.Unlock()
		if err == nil && !seen {
			kept := bytes.Clone(answer.Bytes())
			r.mu.Lock()
			r.answers[key] = kept
			r.mu.Unlock()
		}
	}
}
