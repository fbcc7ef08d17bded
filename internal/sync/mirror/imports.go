package mirror

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/sync/forge"
)

const (
	// importsPerRequest is how many first fetches share each request of the listing that confirms them.
	// So 10,000 repositories arrive in five batches, for a tenth of the requests that GitHub allows in an hour.
	importsPerRequest = 20
	// smallestBatch keeps a small organisation to one batch, since the last few fetches of each cost a request apiece.
	smallestBatch = 500
)

// errHeld ends a step whose fetch waits in a batch.
var errHeld = errors.New("it waits for its host to confirm its id")

// batch holds the first fetches of some of a host's repositories, until their organisations' listings confirm them. It is safe for concurrent use.
//
// Git fetches by a path, which may have changed hands. So nothing is pushed until the host has said, after the fetch, whose the path is.
// To ask for each repository of an import would use up the host's rate limit. So each takes two steps: the first ends where it would ask,
// and the second comes after the listing. That one looks at the remote again, and asks for itself unless it finds the very same commits.
//
// The listing waits for no fetch. One that ends after it has begun finds the batch closed, and asks for itself too.
type batch struct {
	mu sync.Mutex
	// held is nil once the batch is closed.
	held map[*forge.Org][]heldFetch
}

// heldFetch is what a record's first step has fetched from a path on the host.
type heldFetch struct {
	record  *record
	path    string
	fetched *fetched
}

func newBatch() *batch { return &batch{held: map[*forge.Org][]heldFetch{}} }

// hold reports whether the batch, which may be nil, has taken a fetch.
func (b *batch) hold(org *forge.Org, fetch heldFetch) bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held == nil {
		return false
	}
	b.held[org] = append(b.held[org], fetch)
	return true
}

func (b *batch) close() map[*forge.Org][]heldFetch {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held
	b.held = nil
	return held
}

// confirmation is a fetch, and what a listing that began after it had at its path.
type confirmation struct {
	fetched *fetched
	listed  forge.Repo
}

// covers reports whether a later fetch has only commits that are known to be a repository's. The zero value covers none.
func (c confirmation) covers(repo forge.Repo, later *fetched) bool {
	isSameRepo := c.fetched != nil && c.listed.ID == repo.ID && c.listed.Created == repo.Created && c.listed.Private == repo.Private
	return isSameRepo && c.fetched.head == later.head && slices.Equal(c.fetched.refs, later.refs)
}

// jobsOfHost yields a pass's jobs for the targets of one host. Those that are new to the server go first.
func (m *Mirror) jobsOfHost(targets []target) iter.Seq[job] {
	pages := map[*forge.Org]int{}
	for _, from := range m.sources {
		pages[from.org] = forge.PagesOf(len(from.targets))
	}
	var imports, others []*record
	batchSize := smallestBatch
	for _, t := range targets {
		if listed := t.onHost(); listed != nil && t.repo == nil && !t.isOld {
			imports = append(imports, t.record)
			batchSize = max(batchSize, pages[listed.org]*importsPerRequest)
		} else {
			others = append(others, t.record)
		}
	}
	var parts []iter.Seq[job]
	for some := range slices.Chunk(imports, batchSize) {
		b := newBatch()
		parts = append(parts, m.latestJobs(some, b), m.secondSteps(b, pages))
	}
	parts = append(parts, m.latestJobs(others, nil))
	return func(yield func(job) bool) {
		for _, part := range parts {
			for j := range part {
				if !yield(j) {
					return
				}
			}
		}
	}
}

// secondSteps closes a batch, and yields a job for each fetch in it. pages has the cost of each organisation's listing.
func (m *Mirror) secondSteps(b *batch, pages map[*forge.Org]int) iter.Seq[job] {
	return func(yield func(job) bool) {
		for org, held := range b.close() {
			byPath := map[string]forge.Repo{}
			if len(held) > pages[org] {
				repos, _ := org.List(m.listings.Context(m.jobs.ctx)) // Without it each step asks for itself, and reports its own failure.
				for _, repo := range repos {
					byPath[repo.Path] = repo
				}
			}
			for _, fetch := range held {
				t, isListed := m.awaitTurn(fetch.record)
				if !isListed {
					continue
				}
				t.confirmed = confirmation{fetch.fetched, byPath[fetch.path]}
				second := m.pollJob(t)
				second.mustRun = true // The first step's job may not have quite ended.
				if !yield(second) {
					return
				}
			}
		}
	}
}
