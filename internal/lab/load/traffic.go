package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	// leadTime is how long before it is due a request is prepared, so that preparing isn't timed.
	leadTime = 100 * time.Millisecond
	// A request that takes this long has failed. A search should answer within a second.
	searchTimeout = 15 * time.Second
	writeTimeout  = 2 * time.Minute
	// maxWrongKept is enough examples to debug from.
	maxWrongKept = 20
)

// Traffic is what to play. Rates are a second, over all parts together.
type Traffic struct {
	Duration                        time.Duration
	Searches, Pushes, AccessChanges float64
	// RampTo, if it isn't 0, is the rate that Searches climbs to by the end.
	RampTo float64
	// WeakShare is how many weak regexes are added for each ordinary search.
	WeakShare float64
	// Flood is on how many connections one user sends costly requests of every kind without pause. Only part 0 does.
	Flood int
	// Flooders says whose those connections are, if not one user's.
	Flooders Flooders
	// EvenUsers has every user search as often as any other, so that all are light.
	EvenUsers bool
	// Share says which part of a larger cluster's traffic is played. The rates are that cluster's.
	Share Share
	// Burst multiplies the rates for a part of the time.
	Burst Burst
	// Saturate is how many clients send ordinary searches without pause, to find what a cluster can do.
	Saturate int
	// CopiedFiles, if it isn't 0, makes each push a new repository of so many files whose content is stored already.
	CopiedFiles int
	// TinyPushers is how many clients create repositories of one small file without pause.
	TinyPushers int
	// Linger, if it isn't 0, gives up the pushes that are still unanswered so long after the end.
	Linger time.Duration
}

// Burst is a time of more traffic, counted from the start.
type Burst struct {
	From, Until time.Duration
	// Searches and Pushes are how many more there are for each usual one.
	Searches, Pushes float64
}

// factor returns what a rate is multiplied by at some time, if the burst adds so many for each.
func (b Burst) factor(at time.Duration, more float64) float64 {
	if at < b.From || at >= b.Until {
		return 1
	}
	return 1 + more
}

// Peak is a large code host's busiest hour.
var Peak = Traffic{Duration: time.Minute, Searches: 400, Pushes: 500, AccessChanges: 20}

// Player plays one client machine's part of the traffic. It writes only to
// the repositories of its part, so parts never need to agree on anything.
type Player struct {
	*Host
	part     Part
	progress io.Writer
	random   *rand.Rand
	sampler  *queries.Sampler
	popular  []queries.Query
	tokens   []string // by user
	// evenUsers is that of the traffic being played.
	evenUsers bool

	mu        sync.Mutex
	busy      map[string]bool // what is being written
	revisions map[int]int     // by repository, where known
	run       Run
}

// Run is what was played.
type Run struct {
	Samples []Sample
	// Wrong describes the first wrong answers, and Failures the first requests that nobody answered.
	Wrong, Failures []string
	// Acknowledged has the pushes of new revisions that were.
	Acknowledged []Acknowledgement
}

// Acknowledgement says when a repository's revision was acknowledged.
type Acknowledgement struct {
	Repo, Revision int
	At             time.Time
}

// Err fails a run with a wrong answer.
func (r Run) Err() error {
	if len(r.Wrong) > 0 {
		return fmt.Errorf("wrong answers, such as %s", r.Wrong[0])
	}
	return nil
}

// NewPlayer signs the users in, and surveys the corpus for queries.
func NewPlayer(ctx context.Context, host *Host, part Part, seed uint64, progress io.Writer) (*Player, error) {
	p := &Player{
		Host: host, part: part, progress: progress, random: rand.New(rand.NewPCG(seed, uint64(part.index))),
		busy: map[string]bool{}, revisions: map[int]int{},
	}
	// What is popular is the same for every part and every run.
	random, source := rand.New(rand.NewPCG(host.Corpus.Seed, 0)), queries.FromCorpus(host.Corpus)
	var err error
	p.sampler, err = queries.NewSampler(random, source)
	if err != nil {
		return nil, err
	}
	p.popular = p.sampler.Sample(random, source, popularQueries)
	p.tokens, err = host.signIn(ctx)
	return p, err
}

// Sampler returns the source of the player's queries.
func (p *Player) Sampler() *queries.Sampler { return p.sampler }

// event prepares a request, waits until it is due, makes it and records it.
type event func(ctx context.Context, random *rand.Rand, due time.Time)

// Play plays until the traffic's time is up or ctx ends, and then waits for the
// requests in flight. It has one caller at a time.
func (p *Player) Play(ctx context.Context, t Traffic) Run {
	p.evenUsers = t.EvenUsers
	push := p.push
	if t.CopiedFiles > 0 {
		push = p.pushCopies(t.CopiedFiles, p.filesToCopy())
	}
	start := time.Now().Add(leadTime)
	ctx, cancel := context.WithDeadline(ctx, start.Add(t.Duration))
	defer cancel()
	if t.Linger > 0 {
		push = until(start.Add(t.Duration+t.Linger), push)
	}
	searches := func(at time.Duration) float64 {
		if t.RampTo == 0 {
			return t.Searches * t.Burst.factor(at, t.Burst.Searches)
		}
		return t.Searches + (t.RampTo-t.Searches)*at.Seconds()/t.Duration.Seconds()
	}
	var all sync.WaitGroup
	play := func(class string, e event, rate func(time.Duration) float64) {
		random := fork(p.random)
		all.Go(func() { p.arrivals(ctx, random, start, class, e, rate) })
	}
	play(ClassOrdinary, p.ordinarySearches(t.Share), searches)
	play(queries.RegexWeak, p.weakSearch, func(at time.Duration) float64 { return t.WeakShare * searches(at) })
	play(ClassPush, push, func(at time.Duration) float64 {
		return t.Share.ofWrites() * t.Pushes * t.Burst.factor(at, t.Burst.Pushes)
	})
	play(ClassSettings, p.grantAndRevoke, func(time.Duration) float64 { return t.Share.ofWrites() * t.AccessChanges / 2 })
	for i := 0; i < t.Flood && p.part.index == 0; i++ {
		random := fork(p.random)
		all.Go(func() { p.flood(ctx, random, t.Flooders, i) })
	}
	for range t.Saturate {
		random := fork(p.random)
		all.Go(func() {
			for ctx.Err() == nil {
				p.search(context.WithoutCancel(ctx), p.nextSearch(random, t.Share), time.Now())
			}
		})
	}
	for range t.TinyPushers {
		random, pushTiny := fork(p.random), p.pushCopies(1, []string{"tiny\n", "small\n", "little\n", "slight\n", "short\n", "brief\n", "wee\n", "minute\n"})
		all.Go(func() {
			for ctx.Err() == nil {
				pushTiny(context.WithoutCancel(ctx), random, time.Now())
			}
		})
	}
	all.Go(func() { p.showProgress(ctx, start) })
	all.Wait()

	run := p.run
	p.run = Run{}
	slices.SortFunc(run.Samples, func(a, b Sample) int { return a.Due.Compare(b.Due) })
	return run
}

func until(deadline time.Time, e event) event {
	return func(ctx context.Context, random *rand.Rand, due time.Time) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		e(ctx, random, due)
	}
}

func fork(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// arrivals starts events at Poisson times, whatever becomes of the earlier ones.
func (p *Player) arrivals(ctx context.Context, random *rand.Rand, start time.Time, class string, e event, rate func(time.Duration) float64) {
	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	slots := make(chan struct{}, maxInFlight)
	end, _ := ctx.Deadline()
	due := start
	for {
		perSecond := rate(due.Sub(start)) / float64(p.part.count())
		if perSecond <= 0 {
			return
		}
		due = due.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
		// A client that has fallen behind still owes every request that was due before the end.
		if due.After(end) {
			return
		}
		slept := wait.Sleep(ctx, time.Until(due)-leadTime)
		if !slept && errors.Is(ctx.Err(), context.Canceled) {
			return
		}
		select {
		case slots <- struct{}{}:
			random, due := fork(random), due
			inFlight.Go(func() {
				e(context.WithoutCancel(ctx), random, due)
				<-slots
			})
		default:
			p.record(Sample{Due: due, Class: class, Outcome: OutcomeDropped}, nil)
		}
	}
}

// finish records a request that was due then and has ended now.
func (p *Player) finish(class string, due time.Time, err error) {
	p.record(Sample{Due: due, Class: class, Wait: time.Since(due), Outcome: outcomeOf(err)}, err)
}

func outcomeOf(err error) string {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	} else if err != nil {
		return OutcomeFailed
	}
	return OutcomeOK
}

func (p *Player) record(s Sample, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.run.Samples = append(p.run.Samples, s)
	examples := &p.run.Failures
	if s.Outcome == OutcomeWrong {
		examples = &p.run.Wrong
	}
	if err != nil && len(*examples) < maxWrongKept && (!s.weak() || s.Outcome == OutcomeWrong) {
		*examples = append(*examples, fmt.Sprintf("%s %s: %v", s.Due.Format(time.TimeOnly), s.Class, err))
	}
}

func (p *Player) showProgress(ctx context.Context, start time.Time) {
	shown := 0
	for wait.Sleep(ctx, progressEvery) {
		p.mu.Lock()
		recent := p.run.Samples[shown:]
		shown += len(recent)
		p.mu.Unlock()
		searches, pushes := Summarize(recent, ClassOrdinary), Summarize(recent, ClassPush)
		fmt.Fprintf(p.progress, "%5.0f s  %.0f searches/s  p50 %s ms  p99 %s ms  %d bad  %.0f pushes/s  p99 to acknowledge %s ms, to search %s ms\n",
			time.Since(start).Seconds(), float64(searches.Count())/progressEvery.Seconds(), Number(searches.MS(0.5)), Number(searches.MS(0.99)), searches.Bad,
			float64(pushes.Count())/progressEvery.Seconds(), Number(Summarize(recent, ClassAcknowledged).MS(0.99)), Number(Summarize(recent, ClassSearchable).MS(0.99)))
	}
}
