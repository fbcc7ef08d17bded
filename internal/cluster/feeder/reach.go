package feeder

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// A shard process makes its own connections for the log and its reports, so those don't show that searches can reach it.
// Its feeder therefore calls it. But one gateway is a poor judge: it may be on the process's own host, inside its firewall,
// or be the only one that is cut off. So a few gateways on other hosts vote, and half of those that answer must get through.
// For a newcomer all must, since new machines behind one firewall would outvote the rest. A gateway that reaches no shard at all has no vote.

const (
	// reachEvery spaces the calls to each process that reports here. Only its feeder makes them, so they don't grow with the gateways.
	reachEvery = time.Second
	// voteEvery spaces the votes on a process while all is well.
	voteEvery = 10 * time.Second
	voters    = 3
	// newcomersVoters almost surely include an old gateway, even if most are new.
	newcomersVoters = 32
	// reachTimeout outlasts the pauses of a busy process. The call asks for nothing.
	reachTimeout = 5 * time.Second
	// voteTimeout is a voter's time for its call, and again for its answer. It is short, since a paused voter holds the verdict up.
	voteTimeout = time.Second
	// firstReach is how long a process's first report waits for the first verdict. It outlasts the pause before a connection is dialled again.
	firstReach = 600 * time.Millisecond
)

// watchReach calls a process until ctx ends, and returns a flag that says whether gateways reach it.
func (f *Feeder) watchReach(ctx context.Context, process *wire.Node) *atomic.Bool {
	reached := new(atomic.Bool)
	first, endFirst := context.WithTimeout(ctx, firstReach)
	go f.keepVoting(ctx, process, func(verdict bool) {
		reached.Store(verdict)
		endFirst()
	})
	<-first.Done()
	return reached
}

// keepVoting gives each verdict on a process to decided, until ctx ends.
func (f *Feeder) keepVoting(ctx context.Context, process *wire.Node, decided func(reached bool)) {
	var reached bool
	var lastVote time.Time
	for {
		fromHere := f.reaches(ctx, process.GetAddress(), reachTimeout)
		if !fromHere || !reached || time.Since(lastVote) >= voteEvery {
			verdict := f.voteOn(ctx, process, fromHere)
			if ctx.Err() != nil {
				return // The voters were cut short, and their silence would pass for consent.
			}
			if !verdict && (reached || lastVote.IsZero()) {
				slog.Warn("a shard process reports, but gateways can't call it", "process", process.GetName(), "address", process.GetAddress())
			}
			reached, lastVote = verdict, time.Now()
			decided(verdict)
		}
		if !wait.Sleep(ctx, reachEvery) {
			return
		}
	}
}

func (f *Feeder) reaches(ctx context.Context, process string, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err := wire.NewShardsClient(f.config.Pool.Conn(process)).Lookup(ctx, &wire.LookupRequest{}, grpc.WaitForReady(true))
	return err == nil
}

// voteOn reports whether gateways reach a process. fromHere is this one's vote, which decides if there is no other.
func (f *Feeder) voteOn(ctx context.Context, node *wire.Node, fromHere bool) bool {
	if f.briefingChanged.Until(ctx, func() bool { return f.topology.Load() != nil && f.feeders.Load() != nil }) != nil {
		return false
	}
	process, layout := node.GetAddress(), f.topology.Load()
	ctx, cancel := context.WithTimeout(ctx, 2*voteTimeout)
	defer cancel()
	asked, isNewcomer := f.votersOn(process), layout.IsNewcomer(node.GetName())
	if isNewcomer {
		asked = asked[:min(newcomersVoters, len(asked))]
	} else {
		asked = asked[:min(voters, len(asked))]
	}
	votes := make(chan *wire.Reach, len(asked))
	for _, gateway := range asked {
		if gateway == f.config.Address && fromHere {
			votes <- &wire.Reach{Reached: true}
			continue
		}
		go func() {
			// One that doesn't answer has no vote.
			vote, _ := wire.NewFeederClient(f.config.Pool.Conn(gateway)).TryReach(ctx, &wire.ReachRequest{Process: process})
			votes <- vote
		}()
	}
	if isNewcomer {
		return isUnanimous(votes, len(asked), fromHere)
	}
	return countVotes(votes, len(asked), fromHere || f.hasOtherFeeders() && f.isCutOff(ctx))
}

func (f *Feeder) hasOtherFeeders() bool { return len(f.feeders.Load().Addresses) > 1 }

// isUnanimous is countVotes for a newcomer.
func isUnanimous(votes <-chan *wire.Reach, asked int, withoutVotes bool) bool {
	verdict := withoutVotes
	for range asked {
		vote := <-votes
		if vote != nil && !vote.Reached {
			return false
		}
		verdict = verdict || vote != nil
	}
	return verdict
}

// isCutOff reports whether this gateway can call none of a few processes that have replicas.
func (f *Feeder) isCutOff(ctx context.Context) bool {
	layout := f.topology.Load()
	if layout == nil {
		return false
	}
	holders := layout.Holders()
	tried := min(voters, len(holders))
	answers := make(chan bool, tried)
	for i := range tried {
		go func() { answers <- f.reaches(ctx, holders[i*len(holders)/tried], voteTimeout) }()
	}
	for range tried {
		if <-answers {
			return false
		}
	}
	return tried > 0
}

// countVotes waits for no more votes than it needs. One that is nil wasn't cast.
func countVotes(votes <-chan *wire.Reach, asked int, withoutVotes bool) bool {
	ayes, possible := 0, asked
	for range asked {
		switch vote := <-votes; {
		case vote == nil:
			possible--
		case vote.Reached:
			ayes++
		}
		if ayes > 0 && 2*ayes >= possible {
			return true
		}
	}
	return possible == 0 && withoutVotes
}

// votersOn orders the gateways that aren't on a process's host.
func (f *Feeder) votersOn(process string) (gateways []string) {
	known := f.feeders.Load()
	if known == nil {
		return nil
	}
	home, _, _ := net.SplitHostPort(process) // Each process has checked its own address.
	for _, gateway := range known.Addresses {
		if host, _, _ := net.SplitHostPort(gateway); host != home {
			gateways = append(gateways, gateway)
		}
	}
	// The same ones each time, so that the verdict doesn't change by chance.
	order := rand.New(rand.NewPCG(xxhash.Sum64String(process), 0))
	order.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	return gateways
}

var errCutOff = rpc.Unavailable("this gateway can call no shard process")

// TryReach implements wire.FeederServer.
func (f *Feeder) TryReach(ctx context.Context, req *wire.ReachRequest) (*wire.Reach, error) {
	reached := f.reaches(ctx, req.Process, voteTimeout)
	if !reached && f.isCutOff(ctx) {
		return nil, errCutOff
	}
	return &wire.Reach{Reached: reached}, nil
}

// Ping implements wire.FeederServer. A shard process asks it before it moves here.
func (f *Feeder) Ping(context.Context, *wire.Empty) (*wire.Pong, error) {
	return &wire.Pong{LacksLeader: !f.reports.forwarded.within(inTouch), LacksLog: !f.feed.heard.within(inTouch)}, nil
}

// GetState implements wire.FeederServer.
func (f *Feeder) GetState(ctx context.Context, _ *wire.Empty) (*wire.GatewayState, error) {
	if f.isCutOff(ctx) {
		return nil, errCutOff
	}
	select {
	case <-f.config.Stopping:
		return &wire.GatewayState{Stopping: true}, nil
	default:
		return &wire.GatewayState{}, nil
	}
}

// Stays reports whether a gateway answers, reaches shards, and hasn't been told to stop.
func (f *Feeder) Stays(ctx context.Context, gateway string) bool {
	ctx, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	state, err := wire.NewFeederClient(f.config.Pool.Conn(gateway)).GetState(ctx, &wire.Empty{})
	return err == nil && !state.Stopping
}
