package checker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// Config says where a Load goes and how heavy it is.
type Config struct {
	Gateways   []string // base URLs
	AdminToken string
	Record     string // the file to create
	Seed       uint64 // fixes each client's choices, though not how clients interleave
	Repos      int    // how many are written to at once, each by a client of its own
	Searchers  int    // clients for each gateway
	// Pause is a client's mean rest between two steps.
	Pause time.Duration
	// SnapshotAge is how long the cluster promises to keep a snapshot.
	SnapshotAge time.Duration
	// AllAreHuge says that the cluster defers every refiling, so a new reader may wait although no push is pending.
	AllAreHuge bool
	// Proxied says that something before the gateways, such as a load balancer, ends the clients'
	// connections. A client then can't know what a gateway has seen, so it abandons no write.
	Proxied bool
	// MayLoseData says that the faults may destroy every copy of something, which allows `damaged`.
	MayLoseData bool
	// Starved says that shards will be kept from indexing. Writers then don't wait for their
	// pushes, and further clients change access around a push that lags.
	Starved bool
	// Refs has the clients push, delete and search branches and tags too.
	Refs bool
	// Groups has them set topics, and search by those, by globs and by subgroups.
	Groups bool
	// Histories adds clients that push, rewrite, search and watch histories, if the cluster has those. It allows for no loss of data, and no recovery.
	Histories bool
	// SpreadsShared first has the cluster spread some of the contents that many repositories hold. They stay spread, so it is for a cluster that is thrown away.
	SpreadsShared bool
}

const (
	// callTimeout outlasts the longest timeout_ms, so that giving up is never the client's haste.
	callTimeout = 12 * time.Second
	// longTimeout is for exports, and for pushes that may wait 60 seconds.
	longTimeout = 70 * time.Second
	// retryAfter is short, so that a retry often races its first attempt.
	retryAfter = 100 * time.Millisecond
	// meanPatience is how long a client waits before it abandons a write: about as long as one takes.
	meanPatience = 2 * time.Millisecond
	// keysFormat is the first format in which no gateway refuses a push's key.
	keysFormat = 7
	// datesFormat is the first that has dates and histories.
	datesFormat = 7
	// Few users and teams, so that most changes of access matter to the next search.
	userCount, teamCount = 4, 3
)

// Load is a running set of clients. They keep to repositories, users and teams whose names begin
// with a namespace of the run's own, so other load on the cluster doesn't disturb the check.
type Load struct {
	config   Config
	header   header
	recorder *recorder
	users    []string
	tokens   atomic.Pointer[map[string]string]
	shared   []string // contents that many repositories hold
	// takesKeys says that every gateway knows a push's key.
	takesKeys bool
	// takesDates says that the cluster stores dates.
	takesDates bool
	streams    uint64

	running context.Context
	stop    context.CancelFunc
	clients sync.WaitGroup

	serial, pushes, searches atomic.Int64

	// writing is held for reading by each write in flight.
	writing sync.RWMutex

	mu    sync.Mutex
	slots []string       // the latest name in each writer's hands, then the one before
	live  map[int]string // every repository and ref that wasn't deleted
	teams [teamCount]string
}

// Start begins the load. It runs until Finish, which the caller must call.
func Start(ctx context.Context, config Config) (*Load, error) {
	if len(config.Gateways) == 0 || config.Repos < 1 || config.Searchers < 1 || config.Pause <= 0 {
		return nil, errors.New("a check needs a gateway, a repository, a searcher and a pause above zero")
	}
	now := time.Now()
	l := &Load{config: config, live: map[int]string{}, header: header{
		Version: recordVersion, Namespace: "chk" + strconv.FormatInt(now.UnixMicro(), 36), Seed: config.Seed,
		Started: now, Gateways: config.Gateways, SnapshotAge: config.SnapshotAge, MayLoseData: config.MayLoseData, AllAreHuge: config.AllAreHuge,
		OwnLines: true, TellsOfLosses: true,
	}}
	for i := range userCount {
		l.users = append(l.users, fmt.Sprintf("%s-u%d", l.header.Namespace, i))
	}
	if err := l.signIn(ctx); err != nil {
		return nil, err
	}
	first := &contract.Client{URL: config.Gateways[0], Token: config.AdminToken}
	status, err := first.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the status at %s: %w", first.URL, err)
	}
	l.takesKeys, l.takesDates = status.Format >= keysFormat, status.Format >= datesFormat
	setup := l.newClient()
	for range sharedContents {
		l.shared = append(l.shared, setup.newContent())
	}
	var spread []string
	if config.SpreadsShared {
		spread = l.shared[:sharedContents/3]
		if err := first.Spread(ctx, "spread/"+l.header.Namespace, spread...); err != nil {
			return nil, err
		}
	}
	for _, content := range slices.Concat(spread, []string{""}) { // The empty file is always spread.
		l.header.Spread = append(l.header.Spread, contract.BlobID(content))
	}
	l.shared = append(l.shared, "")
	l.recorder, err = newRecorder(config.Record, &l.header)
	if err != nil {
		return nil, err
	}
	l.running, l.stop = context.WithCancel(context.WithoutCancel(ctx))
	l.startClients(setup)
	return l, nil
}

// ttlSeconds is longer than any run.
const ttlSeconds = 7 * 24 * 3600

// signIn makes new tokens for all of the load's callers.
func (l *Load) signIn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	tokens := map[string]string{admin: l.config.AdminToken, anonymous: ""}
	host := &contract.Client{URL: l.config.Gateways[0], Token: l.config.AdminToken}
	for _, user := range l.users {
		token, err := host.NewToken(ctx, user, ttlSeconds)
		if err != nil {
			return fmt.Errorf("making a token at %s: %w", host.URL, err)
		}
		tokens[user] = token
	}
	var err error
	tokens[pusher], err = host.NewToken(ctx, l.header.Namespace+"-"+pusher, ttlSeconds, l.owners()[0])
	if err != nil && contract.StatusOf(err) != http.StatusBadRequest {
		return fmt.Errorf("making a push token at %s: %w", host.URL, err)
	}
	l.tokens.Store(&tokens)
	return nil
}

// tokenOf returns a caller's token. The pusher's is "" if the cluster is of a release that has no such tokens.
func (l *Load) tokenOf(caller string) string { return (*l.tokens.Load())[caller] }

// newClient gives each its own stream of choices.
func (l *Load) newClient() client {
	l.streams++
	return client{l, oracle.NewGenerator(l.config.Seed, l.streams)}
}

func (l *Load) startClients(setup client) {
	writers := l.config.Repos
	if l.config.Starved {
		writers *= 2
	}
	for range 2 * writers {
		l.slots = append(l.slots, setup.newName())
	}
	for i := range l.teams {
		l.teams[i] = setup.newName()
	}
	for slot := range l.config.Repos {
		c := l.newClient()
		l.clients.Go(func() { c.keepRepositories(slot) })
	}
	for slot := range l.teams {
		c := l.newClient()
		l.clients.Go(func() { c.keepTeams(slot) })
	}
	for gateway := range l.config.Gateways {
		prober := l.newClient()
		l.clients.Go(func() { prober.keepProbing(gateway) })
		for range l.config.Searchers {
			c := l.newClient()
			l.clients.Go(func() { c.keepSearching(gateway) })
		}
	}
	l.clients.Go(l.newClient().keepTokens)
	var histories []*atomic.Pointer[string]
	if l.config.Histories && l.takesDates && !l.config.MayLoseData {
		for range historyWriters {
			writer, searcher, current := l.newClient(), l.newClient(), new(atomic.Pointer[string])
			l.clients.Go(func() { writer.keepHistories(current) })
			l.clients.Go(func() { searcher.keepSearchingPatches(current) })
			histories = append(histories, current)
		}
	}
	if l.config.Starved {
		for slot := range l.config.Repos {
			c := l.newClient()
			l.clients.Go(func() { c.keepRegrouping(l.config.Repos + slot) })
		}
	}
	for _, current := range slices.Repeat(histories, watchersOfHistory) {
		c := l.newClient()
		l.clients.Go(func() { c.keepWatching(current) })
	}
}

// Progress returns how many pushes have been acknowledged, and how many pages answered.
func (l *Load) Progress() (pushes, searches int64) { return l.pushes.Load(), l.searches.Load() }

// HoldWrites returns once no write is in flight, and lets none begin until resume is called.
func (l *Load) HoldWrites() (resume func()) {
	l.writing.Lock()
	return l.writing.Unlock
}

// Finish stops the load, makes the closing pass and closes the record. The pass waits until ctx ends
// for the cluster to heal; that it didn't is for Check to report.
func (l *Load) Finish(ctx context.Context) error {
	l.stop()
	l.clients.Wait()
	end := footer{window: window{Start: l.now()}}
	if err := (client{l, oracle.NewGenerator(l.config.Seed, 0)}).closingPass(ctx); err != nil {
		end.Unsettled = err.Error()
	}
	end.End = l.now()
	l.recorder.add(event{Footer: &end})
	return l.recorder.close()
}

func (l *Load) now() time.Duration { return time.Since(l.header.Started) }

func (l *Load) owners() [2]string { return l.header.owners() }

// client is one goroutine of a Load.
type client struct {
	*Load
	oracle.Generator
}

// sleep reports whether the load is still running afterwards.
func (c client) sleep(d time.Duration) bool {
	select {
	case <-c.running.Done():
	case <-time.After(d):
	}
	return c.running.Err() == nil
}

func (c client) rest() bool { return c.sleep(time.Duration(c.ExpFloat64() * float64(c.config.Pause))) }

func (c client) anyGateway() int { return c.IntN(len(c.config.Gateways)) }

func (c client) anyCaller() string {
	return oracle.Pick(c.Generator, append([]string{admin, anonymous}, c.users...)...)
}

func (c client) newName() string {
	return fmt.Sprintf("%s/n%d", c.owners()[c.IntN(2)], c.serial.Add(1))
}

// newRepoName has two to four parts. Names that differ only in the middle are common.
func (c client) newRepoName() string {
	return c.newName() + oracle.Pick(c.Generator, "", "", "/api", "/backend/api")
}

// timed makes one request. Stopping the load doesn't cancel it, which would only lose its outcome.
func (c client) timed(gateway int, token string, timeout time.Duration, request func(context.Context, *contract.Client) error) call {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	outcome := call{Gateway: gateway}
	outcome.Start = c.now()
	err := request(ctx, &contract.Client{URL: c.config.Gateways[gateway], Token: token})
	outcome.End = c.now()
	outcome.setError(err)
	return outcome
}

// submit makes the request, and keeps what its answer says.
func (w *write) submit(ctx context.Context, host *contract.Client) (err error) {
	switch w.Kind {
	case writePut:
		w.Receipt, err = host.Change(ctx, http.MethodPut, "/api/v1/repos/"+w.Name, w.Change, w.IfMatch)
	case writePatch:
		w.Receipt, err = host.Change(ctx, http.MethodPatch, "/api/v1/repos/"+w.Name, w.Change, w.IfMatch)
	case writeDelete:
		_, err = host.Change(ctx, http.MethodDelete, "/api/v1/repos/"+w.Name, nil, w.IfMatch)
	case writeTeam:
		w.Receipt, err = host.Change(ctx, http.MethodPut, "/api/v1/teams/"+w.Name, contract.Team{Members: w.Members}, w.IfMatch)
	case writeToken:
		w.secret, err = host.NewToken(ctx, w.Name, ttlSeconds)
	case writeRevoke:
		_, err = host.JSON(ctx, http.MethodDelete, "/api/v1/tokens", map[string]string{"user": w.Name})
	case writePush:
		push := *w.Push
		push.Files, push.Wait = w.Files, w.Wait
		if w.Baseless {
			push.Base = nil
		}
		w.Ack, err = host.Push(ctx, push)
	}
	return err
}

// send makes and records one attempt at a write, and returns it with its outcome.
func (c client) send(gateway int, w write) *write {
	c.writing.RLock()
	defer c.writing.RUnlock()
	timeout := callTimeout
	if w.Wait {
		timeout = longTimeout
	}
	token := c.tokenOf(admin)
	if w.PushOnly {
		token = c.tokenOf(pusher)
	}
	w.call = c.timed(gateway, token, timeout, w.submit)
	w.Gone = !c.config.Proxied && w.is(http.StatusServiceUnavailable) && w.Refusal.Code == "unavailable"
	return c.keep(&w)
}

func (l *Load) mayAbandon() bool { return contract.SeesCloses && !l.config.Proxied }

// abandon is send by a caller who hangs up almost at once. The answer may still be quicker.
func (c client) abandon(w write) *write {
	c.writing.RLock()
	defer c.writing.RUnlock()
	patience := time.Duration(c.ExpFloat64() * float64(meanPatience))
	w.call = c.timed(c.anyGateway(), c.tokenOf(admin), callTimeout, func(ctx context.Context, host *contract.Client) error {
		err := host.Abandon(ctx, patience, w.submit)
		w.Gone = errors.Is(err, contract.ErrAbandoned) || contract.StatusOf(err) == http.StatusServiceUnavailable
		return err
	})
	if !w.ok() {
		w.Ack, w.Receipt = nil, nil
	}
	return c.keep(&w)
}

func (c client) keep(w *write) *write {
	if w.Ack != nil {
		c.pushes.Add(1)
	}
	c.recorder.add(event{Write: w})
	return w
}

// insist repeats a write until it has a lasting answer or the load stops. stray says that some
// attempt may still land on top of a later write.
func (c client) insist(w write) (last *write, stray bool) {
	for {
		last = c.send(c.anyGateway(), w)
		stray = stray || last.stray()
		if !last.transient() || !c.sleep(retryAfter) {
			return last, stray
		}
	}
}
