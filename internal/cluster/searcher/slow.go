package searcher

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// The status page shows this many of the slowest searches of the last slowMemory.
	slowKept   = 20
	slowMemory = 15 * time.Minute
	// A search is logged once it has taken half of the default timeout.
	slowSearch         = 500 * time.Millisecond
	slowLinesPerSecond = 10
)

// SlowQueries returns the slowest recent searches, slowest first. It is for the admin alone.
func (s *Searcher) SlowQueries() []api.SlowQuery { return s.slow.list(time.Now()) }

// observe adds a page to the metrics, and if it was slow to the list and the log.
func (s *Searcher) observe(p *page, who *wire.Credentials) {
	took, caller, work := time.Since(p.began), admit.CallerOf(who).String(), p.workDone()
	p.stages.observe(took)
	s.slow.note(api.SlowQuery{Query: p.source, TookMS: milliseconds(took), Caller: caller, Work: work}, p.began)
	if took >= slowSearch && s.slowLog.Allow() {
		// A query may hold a secret, so it stays out of the log.
		stages := work.Stages
		slog.Info("slow search", "caller", caller, "ms", milliseconds(took), "queued_ms", stages.QueueMS, "begin_ms", stages.BeginMS,
			"sample_ms", stages.SampleMS, "hits_ms", stages.HitsMS, "lines_ms", stages.LinesMS, "names_ms", stages.NamesMS,
			"work_ms", work.TotalMS, "verified_bytes", work.VerifiedBytes,
			"slowest_process", work.SlowestProcess, "slowest_ms", work.SlowestMS, "slowest_outside_ms", work.SlowestOutsideMS)
	}
}

func (p *page) workDone() api.Work {
	uncharged := cost.Total(&p.work) - cost.Charged(&p.work)
	return api.Work{
		ChargedMS:        milliseconds(p.charged),
		TotalMS:          milliseconds(p.charged + uncharged),
		ShardsAsked:      p.asked(),
		Candidates:       p.work.Candidates,
		VerifiedBytes:    p.work.VerifiedBytes,
		SlowestProcess:   p.slowest.Process,
		SlowestMS:        milliseconds(p.slowest.Inside),
		SlowestOutsideMS: milliseconds(p.slowest.Took - p.slowest.Inside),
		Stages:           p.stages.public(),
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

type slowQueries struct {
	mu      sync.Mutex
	queries []slowQuery
}

type slowQuery struct {
	api.SlowQuery
	at time.Time
}

func (s *slowQueries) note(search api.SlowQuery, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(now)
	i, _ := slices.BinarySearchFunc(s.queries, search.TookMS, func(q slowQuery, took float64) int { return cmp.Compare(took, q.TookMS) })
	if i < slowKept {
		search.Query = fmt.Sprintf("%.500s", search.Query)
		s.queries = slices.Insert(s.queries[:min(len(s.queries), slowKept-1)], i, slowQuery{search, now})
	}
}

func (s *slowQueries) forget(now time.Time) {
	s.queries = slices.DeleteFunc(s.queries, func(q slowQuery) bool { return now.Sub(q.at) > slowMemory })
}

func (s *slowQueries) list(now time.Time) (list []api.SlowQuery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(now)
	for _, q := range s.queries {
		list = append(list, q.SlowQuery)
	}
	return list
}
