package catalogclient

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// LookEvery is the step in which silences are counted. Steps leave out a time in which the gateway itself was paused or starved.
	LookEvery = 200 * time.Millisecond
	// LogSilence is two missed heartbeats of the leader. Only then do the probes begin.
	LogSilence = 500 * time.Millisecond
	// One catalog may stall or restart, so it gets loneSilence. Several that are silent together get sharedSilence.
	sharedSilence, loneSilence = time.Second, 3 * time.Second
	// longestReturn is how long a gateway goes on refusing once it can read again, if it still reaches neither the leader nor most catalogs.
	// The end of a cut has taken 9 s to reach all of 498 machines.
	longestReturn = 10 * time.Second
	// readProbe names the probe that any catalog may answer. The others have their catalogs' addresses.
	readProbe = ""
)

var errCutOff = rpc.Unavailable("no catalog answered: this gateway is cut off from the cluster")

// contact decides whether a caller would do better to try another gateway than to wait at this one. It does no I/O, and reads no clock.
//
// A cut takes all of three signs, since each has an innocent cause. The log is silent while etcd takes no write, and searches then go on.
// Reads fail in some elections, which writes should outlast. And catalogs are lost with their machines. One may well answer
// a ping, the one in the gateway's own zone, so it takes half of them.
//
// A cut doesn't end everywhere at once. The zone's catalog may be back while the gateway reaches no other zone's shards or store, and
// would only keep its callers waiting. So it is cut off until a call of its own has reached the leader or most catalogs, or for longestReturn.
type contact struct {
	// silences says for each probe how long it has been unanswered.
	silences map[string]time.Duration
	isCutOff bool
	// backFor is how long the gateway has been able to read, while it is still cut off.
	backFor time.Duration
}

// signs are what a gateway knows at a step, besides its probes.
type signs struct {
	catalogs                 []string
	logIsSilent, lacksLeader bool
}

// step is called each LookEvery. It returns the probes that are to be under way.
func (c *contact) step(now signs) (probes []string) {
	if !now.logIsSilent && !c.isCutOff {
		c.silences = nil
		return nil
	}
	probes = append([]string{readProbe}, now.catalogs...)
	silences := make(map[string]time.Duration, len(probes))
	for _, probe := range probes {
		if silence, hasBegun := c.silences[probe]; hasBegun {
			silences[probe] = silence + LookEvery
		} else {
			silences[probe] = 0
		}
	}
	c.silences = silences

	silentFor := func(least time.Duration) (catalogs int) {
		for _, address := range now.catalogs {
			if silences[address] >= least {
				catalogs++
			}
		}
		return catalogs
	}
	half := (len(now.catalogs) + 1) / 2
	lacksCatalogs := silentFor(sharedSilence) >= max(2, half) || silentFor(loneSilence) >= half
	if now.logIsSilent && silences[readProbe] >= sharedSilence {
		c.isCutOff, c.backFor = lacksCatalogs, 0
	} else {
		c.backFor += LookEvery
		c.isCutOff = c.isCutOff && lacksCatalogs && now.lacksLeader && c.backFor <= longestReturn
	}
	return probes
}

func (c *contact) hear(probe string) { delete(c.silences, probe) }

// cutWatch gives a contact its lock and its probes.
type cutWatch struct {
	// linked ends when the gateway is found cut off, and is replaced when it is back.
	linked atomic.Pointer[context.Context]

	mu       sync.Mutex
	contact  contact
	underWay map[string]bool
	cut      context.CancelFunc
}

func newCutWatch() *cutWatch {
	w := &cutWatch{underWay: map[string]bool{}}
	w.relink()
	return w
}

func (w *cutWatch) relink() {
	linked, cut := context.WithCancel(context.Background())
	w.linked.Store(&linked)
	w.cut = cut
}

func (w *cutWatch) whileLinked() context.Context { return *w.linked.Load() }

// LookForCut is called each LookEvery by a gateway, with whether it has lacked the log for LogSilence. While it is cut off, calls fail at once.
func (c *Client) LookForCut(ctx context.Context, gateway string, logIsSilent bool) {
	if c.unlisted == nil {
		return
	}
	w := c.cutWatch
	w.mu.Lock()
	defer w.mu.Unlock()
	wasCutOff := w.contact.isCutOff
	for _, probe := range w.contact.step(signs{catalogs: c.unlisted.dialedAddresses(), logIsSilent: logIsSilent, lacksLeader: c.reportFailed.Load()}) {
		if !w.underWay[probe] {
			w.underWay[probe] = true
			go func() { w.endProbe(probe, c.probe(ctx, gateway, probe)) }()
		}
	}
	switch {
	case w.contact.isCutOff && !wasCutOff:
		slog.Warn("this gateway is cut off from the catalogs, and refuses requests")
		w.cut()
	case !w.contact.isCutOff && wasCutOff:
		slog.Info("this gateway is no longer cut off from the catalogs")
		w.relink()
	}
}

// probe reports whether a read succeeds, or whether one catalog says anything at all.
func (c *Client) probe(ctx context.Context, gateway, probe string) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, loneSilence)
	defer cancel()
	if probe != readProbe {
		_, err := c.unlisted.dial(probe).Report(ctx, &wire.Reports{Caller: gateway})
		_, isRefusal := errors.AsType[*api.Error](err)
		return err == nil || isRefusal
	}
	policy := hedge.Policy{Favourite: &c.reader, Delay: readHedge, Limit: loneSilence, Final: rpc.IsFinal}
	_, err := tryUntilFinal(ctx, c, policy, func(ctx context.Context, i int) (*wire.BeginResponse, error) {
		return c.replica(i).Begin(ctx, &wire.BeginRequest{})
	})
	return rpc.IsFinal(err)
}

func (w *cutWatch) endProbe(probe string, answered bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.underWay, probe)
	if answered {
		w.contact.hear(probe)
	}
}

// UntilCutOff returns a context that also ends when the gateway is found cut off, with the refusal as its cause. It is for work that waits
// on more than the catalogs, such as a push. A lone catalog that is lost says nothing of the rest, and no other gateway would do better.
func (c *Client) UntilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	if len(c.replicas()) == 1 {
		return context.WithCancel(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.cutWatch.whileLinked(), func() { cancel(errCutOff) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
