package oneshard

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Run is open-loop traffic for a replica.
type Run struct {
	Replica
	Cluster *load.Cluster
	// Metrics is the URL of the shard process's metrics.
	Metrics string
	Texts   queries.Source
	Seed    uint64
	Mix     Mix
	// Rates are in queries a second. Those of the warm-up are left out of the figures.
	WarmUpRate, Rate float64
	WarmUp, Duration time.Duration
}

// Result is what a run saw.
type Result struct {
	// Answers are in the order in which they were due. Measured leaves out the warm-up.
	Answers, Measured []Answer
	// pushed has the files that were pushed meanwhile.
	pushed []hostedFile
	// Awaited is how long the replica took to answer at all.
	Awaited time.Duration
	// shards counts those that each query asked.
	shards int
	// before and after are the shard's metrics at the ends of the measured part.
	before, after map[string]float64
}

// Count returns how many queries the run has time for.
func (r Run) Count() (int, error) {
	if !(r.Rate*r.Duration.Seconds() >= 2 && r.Rate > 0 && r.WarmUp >= 0 && r.WarmUpRate >= 0) {
		return 0, errors.New("--rate and --duration must allow some queries, and the warm-up's flags can't be negative")
	}
	return r.warmUpQueries() + int(r.Rate*r.Duration.Seconds()), nil
}

// Queries draws that many.
func (r Run) Queries() ([]Query, error) {
	count, err := r.Count()
	if err != nil {
		return nil, err
	}
	return Draw(r.Seed, r.Mix, r.Texts, count)
}

func (r Run) warmUpQueries() int { return int(r.WarmUpRate * r.WarmUp.Seconds()) }

// awaitReplica returns once the replica answers, so that a run can be waiting for one that starts cold.
func (r Run) awaitReplica(ctx context.Context) error {
	const patience, pause = 5 * time.Minute, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		_, err := r.ask(ctx, 0, &Answer{Query: Query{Text: "qzxjqzxj"}})
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, pause) {
			return fmt.Errorf("waiting for the replica: %w", err)
		}
	}
}

// Play waits for the replica, and then sends queries at random times, beside the shard's share of pushes.
func (r Run) Play(ctx context.Context, list []Query) (result *Result, err error) {
	called := time.Now()
	if err := r.awaitReplica(ctx); err != nil {
		return nil, err
	}
	result = &Result{Answers: make([]Answer, len(list)), Awaited: time.Since(called), shards: r.Shards}
	pusher, err := newPusher(ctx, r.Cluster, r.Texts)
	if err != nil {
		return nil, err
	}
	pushing, stopPushing := context.WithCancel(ctx)
	defer stopPushing()
	pushed := make(chan error, 1)
	go func() { pushed <- pusher.run(pushing, r.Shards) }()

	var asking sync.WaitGroup
	defer asking.Wait()
	random, began, due := rand.New(rand.NewPCG(r.Seed, 1)), time.Now(), time.Duration(0)
	firstMeasured, rate := r.warmUpQueries(), r.WarmUpRate
	for i, q := range list {
		if i == firstMeasured {
			rate = r.Rate
			scraping := time.Now()
			if result.before, err = scrape(ctx, r.Metrics); err != nil {
				return nil, err
			}
			began = began.Add(time.Since(scraping))
		}
		due += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		start := began.Add(due)
		if !wait.Sleep(ctx, time.Until(start)) {
			return nil, ctx.Err()
		}
		answer := &result.Answers[i]
		answer.Query, answer.Due = q, due
		asking.Go(func() {
			aside, err := r.ask(ctx, i, answer)
			answer.Wait = time.Since(start) - aside
			if err != nil {
				answer.Wait, answer.Failure = load.Endless, err.Error()
			}
		})
	}
	asking.Wait()
	stopPushing()
	if err := <-pushed; err != nil {
		return nil, err
	}
	result.Measured, result.pushed = result.Answers[firstMeasured:], pusher.sent
	result.after, err = scrape(ctx, r.Metrics)
	return result, err
}

// scrape returns the metrics that have no labels.
func scrape(ctx context.Context, url string) (map[string]float64, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, resp.Status)
	}
	values, lines := map[string]float64{}, bufio.NewScanner(resp.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}
