package objstore

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
)

// A Store sends each request to any of its endpoints, so two answers may come from two buckets. An Inquiry
// is for a caller that needs one answer to vouch for another, such as a marker's for an object's.

// Lane says which endpoint an Inquiry prefers. A lane keeps to its endpoint while that is well, so callers can share requests.
type Lane int

// The lanes begin at different endpoints, if two answer.
const (
	FirstLane Lane = iota
	SecondLane
)

// Endpoint is a store as one of its endpoints serves it.
type Endpoint struct {
	// Name is the endpoint's URL, or empty if the store has no other.
	Name  string
	Store Store

	// whole and host are nil if the store has no other endpoint.
	whole *s3Store
	host  *host
}

// CheckOthersHave fails if another endpoint denies an object, as the Put of that object would have without ProvedLater.
func (e Endpoint) CheckOthersHave(ctx context.Context, name string) error {
	if e.whole == nil {
		return nil
	}
	return e.whole.checkOthersHave(ctx, e.host, e.whole.hosts.witnessesOf(e.host), name)
}

// Inquiry is a series of reads that must all go to the same endpoint.
type Inquiry struct {
	Lane Lane
	// Ask makes the reads. It is called again with another endpoint if it fails, or if its endpoint falls silent.
	Ask func(ctx context.Context, endpoint Endpoint) error
	// IsFinal reports the errors after which no other endpoint is asked.
	IsFinal func(error) bool
}

// Run returns the endpoint at which Ask has succeeded, or a final error, or else the last failure. It fails at once while the
// endpoints are known to disagree. store must be as it was opened, since a wrapper would hide its endpoints.
// A folder is its own only endpoint, and so is a single URL.
func (q Inquiry) Run(ctx context.Context, store Store) (Endpoint, error) {
	s, isS3 := store.(*s3Store)
	if !isS3 || len(s.endpoints) == 0 {
		only := Endpoint{Store: store}
		return only, q.Ask(ctx, only)
	}
	if s.disagree.Load() {
		return Endpoint{}, errOtherBucket
	}
	hosts := &lineup{unasked: inLane(s.hosts.list, q.Lane)}
	policy := hedge.Policy{
		Peers: len(s.hosts.list), Favourite: new(atomic.Int32), Once: true, Delay: usualHedgeDelay, Final: q.IsFinal,
		Limit: time.Hour, // Each request has a limit of its own.
		// The time that an Inquiry takes says little, since it may have any number of requests.
		MayHedge: func() bool { return hosts.isStuck() || s.hosts.free.Allow() },
	}
	var lastFailure atomic.Pointer[error]
	lastFailure.Store(&context.DeadlineExceeded)
	endpoint, err := hedge.Call(ctx, policy, func(ctx context.Context, _ int) (Endpoint, error) {
		host := hosts.take()
		defer hosts.release(host)
		err := q.Ask(ctx, s.endpoints[host])
		if err != nil {
			lastFailure.Store(&err)
		}
		return s.endpoints[host], err
	})
	if err == nil || q.IsFinal(err) {
		return endpoint, err
	}
	return Endpoint{}, cmp.Or(ctx.Err(), *lastFailure.Load())
}

// inLane sorts the hosts by health. The second lane leaves the best to the first, and asks it last, unless no other answers.
// Among equals it begins at the far end of the list, since neighbours tend to share a zone, and their faults.
func inLane(hosts []*host, lane Lane) []*host {
	healths := healthsOf(hosts)
	byHealth := func(a, b *host) int { return cmp.Compare(healths[a], healths[b]) }
	ordered := slices.SortedStableFunc(slices.Values(hosts), byHealth)
	if lane == FirstLane || healths[ordered[1]] >= silent {
		return ordered
	}
	best, rest := ordered[0], ordered[1:]
	slices.Reverse(rest)
	slices.SortStableFunc(rest, byHealth)
	return append(rest, best)
}

// endpointOf returns the store as one host serves it. A slow request is hedged to the same host.
func (s *s3Store) endpointOf(one *host) Endpoint {
	twice := newHosts([]*host{one, one}, s.hosts.role)
	twice.median = &runningMedian{}
	return Endpoint{Name: one.EndpointURL().String(), Store: &s3Store{bucket: s.bucket, prefix: s.prefix, hosts: twice}, whole: s, host: one}
}
