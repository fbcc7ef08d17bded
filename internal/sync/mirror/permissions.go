package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	// leastRest lets a burst of webhooks share a pass.
	leastRest = time.Second
	// retryAfter tries a failed pass many times before its lease ends, and outlasts a host's restart.
	retryAfter = time.Minute
	// rivalPoll is how often a sync whose pass was overtaken asks whether the other has finished.
	rivalPoll = 5 * time.Second
	// runningFetchWait is how long a running sync lets fetches delay the removals of its next pass.
	runningFetchWait = 30 * time.Second
	// sweepEvery leaves a third of a minute for a removal to be read again and made.
	sweepEvery = 40 * time.Second
	// passesPerLease is the least that leaves time for one to fail.
	passesPerLease = 3
	// permissionsSync begins Permissions.reportName.
	permissionsSync = "permissions"
	// failedSuffix ends the name of the file that lists the parts which the last survey couldn't read, one on each line.
	failedSuffix = ".failed"
)

// Permissions says whose permissions to copy, and how often.
type Permissions struct {
	// Host is nil if none are copied.
	Host *forge.Host
	// Every is the time from one pass to the next, and TTL how long the host's users may read after the last one began.
	Every, TTL time.Duration
	// Share is empty unless other syncs copy the host's other organisations.
	Share copied.Share
}

// reportName is that under which a failure is reported to the server.
func (p Permissions) reportName() string {
	return strings.TrimSuffix(permissionsSync+"-"+string(p.Share), "-")
}

// errSuperseded says that the server has refused a write of a pass, since a later one has begun.
var errSuperseded = errors.New("a later pass has begun, or the cluster was recovered; if another 'spur sync --permissions' runs, stop one of them")

// copier makes the passes of permissions, one at a time. Only askForCopy, noteEvent, keepSweeping and watchLease may be called beside them.
type copier struct {
	config Config
	// mirror fetches what a grant opens, and checks is what its jobs and the passes tell each other.
	mirror *Mirror
	checks *checks
	pacer  *forge.Pacer
	// rechecks runs beside the passes.
	rechecks *rechecker
	// sweeps are those of the last survey.
	sweeps atomic.Pointer[[forge.SweepKinds]forge.Sweep]
	// soon holds a request for a pass before the next is due.
	soon chan struct{}
	// hasRenewed says that the last pass renewed the lease, and owesGrants that it left some for lack of time.
	hasRenewed atomic.Bool
	owesGrants bool
	// lastPass is the newest that this sync has begun, and leaseAtPass the beginning of the lease at that moment.
	lastPass    string
	leaseAtPass time.Time
	grantTimes  grantTimes
	// fetchWait is how long a pass waits for the fetches that its grants need.
	fetchWait time.Duration
}

func newCopier(m *Mirror) *copier {
	pacer := m.config.pacer("a pass of permissions", true)
	if p := m.config.Permissions; p.Host != nil {
		pacer.Within = p.TTL * 9 / 20 // Two passes must fit into a lease.
		p.Host.OwnerTimeout = pacer.Within
	}
	return &copier{
		config: m.config, mirror: m, checks: m.checks, soon: make(chan struct{}, 1),
		pacer: pacer, rechecks: newRechecker(m.config, m.plan.Load),
	}
}

// keepCopying makes passes of permissions until the mirror's context ends. They run beside those of content, and make their removals before they wait for any fetch.
func (k *copier) keepCopying(ctx context.Context) {
	for hasFailed := false; ; {
		began := time.Now()
		err := k.copyPermissions(ctx)
		earliest, latest := k.restAfter(ctx, began, err, hasFailed)
		hasFailed = err != nil && !k.hasRenewed.Load()
		if !wait.Sleep(ctx, time.Until(began.Add(earliest))) {
			return
		}
		select {
		case <-wait.After(time.Until(began.Add(latest))):
		case <-k.soon:
		case <-ctx.Done():
			return
		}
	}
}

// restAfter returns when the next pass may and must begin, from the beginning of the last. hasFailed says that the one before that renewed no lease.
func (k *copier) restAfter(ctx context.Context, began time.Time, err error, hasFailed bool) (earliest, latest time.Duration) {
	p, took := k.config.Permissions, time.Since(began)
	// However often webhooks ask for a pass, the passes stay within the host's rate limit.
	earliest = min(max(p.Host.Spent(), leastRest), p.Every)
	// A limit by the hour may need more than Every. But the lease comes first, so the next pass must end by its half.
	rest := min(p.Host.SurveyInterval(k.pacer.Spent()), p.TTL/2-took)
	switch {
	case err == nil:
		return max(earliest, rest), max(p.Every, rest)
	case errors.Is(err, errSuperseded) && k.awaitRival(ctx):
		return earliest, p.Every
	case errors.Is(err, errSuperseded):
		return earliest, earliest // A reset or a recovery has ended the pass, and nobody reads until the next.
	case k.hasRenewed.Load():
		earliest = max(earliest, rest)
	case hasFailed:
		// A failure that lasts must not use up the limit. The passes come closer together as the lease runs out.
		if lease, err := k.lease(ctx); err == nil && !lease.HasEnded() {
			rest = min(rest, took+secondsOf(lease.SecondsLeft)/2)
		}
		earliest = max(earliest, rest)
	}
	return earliest, min(max(earliest, retryAfter), p.Every)
}

func secondsOf(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (k *copier) lease(ctx context.Context) (api.Lease, error) {
	now, err := k.config.Client.Permissions(ctx)
	if err != nil {
		return api.Lease{}, err
	}
	return now.LeaseOf(string(k.config.Permissions.Share)), nil
}

// awaitRival reports whether another sync may have begun the server's newest pass. Two syncs could end each other's passes
// for ever. So it first waits until that one has renewed the lease, or is overdue.
func (k *copier) awaitRival(ctx context.Context) bool {
	p := k.config.Permissions
	before, err := k.lease(ctx)
	if err == nil && (before.Pass == "" || before.Pass == k.lastPass) {
		return false
	}
	overdue := time.Now().Add(min(2*p.Every, p.TTL/3))
	for now := before; !now.CopiedAt.After(k.leaseAtPass) && time.Now().Before(overdue) && wait.Sleep(ctx, rivalPoll); {
		now, _ = k.lease(ctx) // After a failure it is zero, and the wait goes on.
	}
	return true
}

// askForCopy brings the next pass of permissions forward.
func (k *copier) askForCopy() {
	select {
	case k.soon <- struct{}{}:
	default:
	}
}

// noteEvent follows a webhook that may have changed who can read. change is what it may have taken away, or zero.
func (k *copier) noteEvent(change forge.Change) {
	k.askForCopy()
	if k.config.Permissions.Host != nil && change != (forge.Change{}) {
		k.rechecks.follow(k.mirror.jobs.ctx, change)
	}
}

// keepSweeping follows what one kind of sweep finds as it does an event, until the context ends.
func (k *copier) keepSweeping(ctx context.Context, kind forge.SweepKind) {
	for began := time.Now(); wait.Sleep(ctx, time.Until(began.Add(sweepEvery))); {
		began = time.Now()
		sweeps := k.sweeps.Load()
		if sweeps == nil {
			continue
		}
		err := k.config.Permissions.Host.Sweep(ctx, sweeps[kind], k.noteEvent)
		if err != nil && ctx.Err() == nil {
			withError(k.config.Log, err).Warn("some removals may wait for the next pass of permissions")
		}
	}
}

// watchLease asks for a pass if a recovery or a reset has ended the lease early.
func (k *copier) watchLease(ctx context.Context) {
	if k.config.Permissions.Host == nil {
		return
	}
	if lease, err := k.lease(ctx); err == nil && lease.HasEnded() && k.hasRenewed.Swap(false) {
		k.askForCopy()
	}
}

// copyPermissions makes one pass, and tells the log and the server of a failure.
func (k *copier) copyPermissions(ctx context.Context) error {
	// This pass answers all who have asked so far.
	select {
	case <-k.soon:
	default:
	}
	p := k.config.Permissions
	isRenewed, err := k.tryCopy(ctx)
	k.hasRenewed.Store(isRenewed)
	switch {
	case err == nil:
		_ = k.config.Client.RetireSync(ctx, p.reportName()) // Usually there is no failure to take back.
		return nil
	case isRenewed:
		k.mirror.fail("some permissions aren't copied; the rest are, and the lease is renewed", err)
	default:
		k.mirror.fail("permissions aren't copied; people keep at most what they had, until the lease ends", err)
	}
	if !errors.Is(err, errSuperseded) {
		report := api.SyncReport{Source: "permissions of " + p.Host.String(), Error: brief(err), StaleAfterSeconds: p.TTL.Seconds()}
		_ = k.config.Client.ReportSync(ctx, p.reportName(), report) // If the server is down, the failure says so.
	}
	return err
}

func (k *copier) tryCopy(ctx context.Context) (isRenewed bool, _ error) {
	p := k.config.Permissions
	paced := k.pacer.Context(ctx)
	rank, err := p.Host.Check(paced)
	if err != nil {
		return false, err
	}
	began, fetched := time.Now(), k.fetchedOrigins()
	inPass, err := k.config.Client.BeginPass(ctx, api.PassRequest{Host: p.Host.String(), Share: string(p.Share), Linked: p.Host.IsLinked(), TTLSeconds: p.TTL.Seconds()})
	if err != nil {
		return false, err
	}
	lease, err := k.lease(ctx)
	if err != nil {
		return false, err
	}
	k.lastPass, k.leaseAtPass = inPass.Pass(), lease.CopiedAt
	rosterBefore, err := k.sharedRoster(ctx)
	if err != nil {
		return false, err
	}
	k.checks.beginSurvey()
	k.grantTimes.keepOnly(k.rechecks.vetoes.lift())
	survey, err := p.Host.Survey(paced, rank)
	if err != nil {
		return false, err
	}
	if err := k.probeRank(ctx, survey); err != nil {
		return false, err
	}
	surveyed := time.Now()
	k.sweeps.Store(new(survey.Sweeps))
	if p.Host.IsLinked() {
		k.rechecks.linked.Store(new(userNames(survey.Accounts, true)))
	}
	failedBefore, err := k.swapFailedParts(survey)
	if err != nil {
		k.mirror.fail("can't note which permissions have failed", err)
	}
	mayDoubt := k.leaseOutlastsAnotherPass(ctx, time.Since(began))
	if !mayDoubt {
		failedBefore = slices.Collect(maps.Keys(survey.Failed))
	}
	c := &copying{
		server: inPass, vetoes: k.rechecks.vetoes, log: k.config.Log, fetched: fetched, maxDelete: k.config.MaxDelete, rosterBefore: rosterBefore,
		rights: rightsOf(survey, naming{p.Share}, p.Host.IsLinked(), failedBefore, func(path string) string { return placeOf(p.Host.PageURL(path)) }),
	}
	if !mayDoubt {
		c.maxDelete = math.MaxInt
	}
	if err := c.revoke(ctx); err != nil {
		return false, errors.Join(err, c.rights.doubt)
	}
	k.releaseHeld(c.rights)
	if c.rights.doubt != nil {
		return false, c.rights.doubt
	}
	// A grant that fails makes no one's rights too wide, so the lease is renewed all the same.
	isUnfinished, notGranted := k.grant(ctx, c, surveyed, began.Add(p.TTL/2))
	if err := inPass.FinishPass(ctx); err != nil {
		return false, fenced(err)
	}
	k.owesGrants = isUnfinished
	if isUnfinished {
		k.askForCopy()
	}
	took := time.Since(began).Round(time.Millisecond)
	if took >= p.TTL {
		return false, fmt.Errorf("the pass took %s, so its lease has ended already; raise --permissions-ttl", took)
	}
	if took > p.TTL/2 {
		k.config.Log.Warn("a pass takes over half of --permissions-ttl, so the lease will end between passes, and lock everyone out", "raise it to", (passesPerLease * took).Round(time.Minute))
	}
	k.config.Log.Info("permissions are copied", "accounts", len(c.rights.teams[api.RosterTeam]), "repos", len(c.rights.repos), "changes", c.changes.Load(), "took", took)
	return true, errors.Join(c.rights.emptied, notGranted)
}

// releaseHeld runs again the jobs that have waited for a survey's removals. They leave the rate limit's reserve to later removals.
func (k *copier) releaseHeld(surveyed *rights) {
	for _, held := range k.checks.narrowed(surveyed) {
		if t, isListed := k.mirror.plan.Load().targetOf(held); isListed {
			k.mirror.jobs.urge(k.mirror.pollJob(t))
		}
	}
}

// sharedRoster returns the roster's sorted members, if other shares write it too.
func (k *copier) sharedRoster(ctx context.Context) ([]string, error) {
	if k.config.Permissions.Share == "" {
		return nil, nil
	}
	roster, err := k.config.Client.Team(ctx, api.RosterTeam)
	if api.HasCode(err, api.CodeNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("can't read the roster: %w", err)
	}
	return sortedSet(roster.Members), nil
}

// leaseOutlastsAnotherPass reports whether a pass may spare what it couldn't read, and leave the renewal to the next. On a large
// host something fails in every survey. So once the lease is at stake, what has failed admits no one, and everyone else goes on reading.
// It allows for writes that take as long as the survey has.
func (k *copier) leaseOutlastsAnotherPass(ctx context.Context, surveyTook time.Duration) bool {
	lease, err := k.lease(ctx)
	return err != nil || lease.SecondsLeft > (k.config.Permissions.Every+3*surveyTook).Seconds()
}

// grant fetches what a survey's grants open, until a deadline at the latest, and makes those that then wait for nothing.
func (k *copier) grant(ctx context.Context, c *copying, surveyed, deadline time.Time) (isUnfinished bool, _ error) {
	if c.repos == nil {
		if err := c.readRepos(ctx); err != nil {
			return false, err
		}
	}
	g := &granter{copying: c, times: &k.grantTimes, checks: k.checks, incomplete: map[string]bool{}}
	g.times.update(g.lacking(), surveyed)
	behind := slices.Concat(g.behind())
	// Until a pass has matched the targets with the server's repositories, a job might push to the wrong one.
	if len(behind) > 0 && k.mirror.hasPlanned.Load() {
		fetching, stop := context.WithTimeout(ctx, min(k.fetchWait, time.Until(deadline)))
		k.fetchAgain(fetching, behind)
		stop()
		if err := c.readRepos(ctx); err != nil {
			return false, err
		}
	}
	k.checks.want(slices.Concat(g.behind()))
	err := g.grant(ctx)
	return g.unfinished, err
}

// fetchedOrigins returns the records, which say where their last pushes came from, by the repository's id on the host.
func (k *copier) fetchedOrigins() map[string][]state {
	byID := map[string][]state{}
	for _, r := range k.mirror.records.snapshot() {
		if id := r.known.Origin.HostID; id != "" && r.known.Key != "" {
			byID[id] = append(byID[id], r.known)
		}
	}
	return byID
}

// swapFailedParts saves the parts that a survey couldn't read, and returns those of the last. They are on disk for a sync that cron runs.
func (k *copier) swapFailedParts(survey *forge.Survey) (before []string, _ error) {
	path := filepath.Join(k.config.Data, hash(k.config.Client.Server()+"\n"+k.config.Permissions.Host.String()+string(k.config.Permissions.Share))+failedSuffix)
	saved, _ := os.ReadFile(path) // Without it, a failure counts as the first.
	var now strings.Builder
	for part := range survey.Failed {
		now.WriteString(part + "\n")
	}
	if now.Len() == 0 {
		return nil, os.RemoveAll(path)
	}
	return strings.Fields(string(saved)), durable.WriteFile(path, []byte(now.String()))
}

// maxRankProbes bounds the questions that a pass of permissions asks about repositories which its survey lacks.
const maxRankProbes = 10

// probeRank fails if a Gitea refuses the token a repository that the mirror has, and a survey lacks.
// Nothing else shows that a token of Gitea 1.25 is limited to public repositories.
// Other hosts aren't asked: there a whole token is refused a repository that has moved to a stranger's organisation.
func (k *copier) probeRank(ctx context.Context, survey *forge.Survey) error {
	asked := 0
	for _, r := range k.mirror.records.snapshot() {
		origin := r.known.Origin
		id, _ := strconv.ParseInt(origin.HostID, 10, 64) // One that no host has listed has none.
		from := find(k.mirror.sources, func(s *source) bool { return s.covers(origin.Place) })
		if id == 0 || from == nil || from.org.Kind != forge.Gitea || r.known.Standing == left || survey.Repos[id] != nil {
			continue
		}
		if _, err := from.confirmGone(ctx, origin); errors.Is(err, forge.ErrLowRank) {
			return k.config.Permissions.Host.Explain(err)
		}
		asked++
		if asked == maxRankProbes {
			break
		}
	}
	return nil
}

var errNotMirrored = errors.New("this sync doesn't mirror it")

// fetchAgain runs a job for each of some of the server's repositories, and waits for them until the context ends.
func (k *copier) fetchAgain(ctx context.Context, repos []api.Repo) {
	targets := map[checkedRepo]*record{}
	for _, t := range k.mirror.plan.Load().targets {
		if t.onHost() != nil {
			targets[checkedAs(t.record.get().Name, t.onHost().id())] = t.record
		}
	}
	var jobs errgroup.Group
	jobs.SetLimit(max(1, gitpush.Workers()-1)) // That leaves a slot for webhooks.
	asked := time.Now()
	for _, repo := range repos {
		key := checkedAs(repo.Name, repo.Origin.HostID)
		jobs.Go(func() error {
			t, isListed := k.mirror.plan.Load().targetOf(targets[key])
			switch {
			case !isListed && k.isEmpty(ctx, &repo):
				k.checks.note(key, asked, nil) // A grant opens nothing.
			case !isListed:
				k.checks.note(key, asked, errNotMirrored)
			case ctx.Err() == nil:
				k.mirror.jobs.urge(k.mirror.pollJob(t)) // A grant can wait, so it leaves the rate limit's reserve to removals.
				k.checks.await(ctx, &repo, asked)
			}
			return nil
		})
	}
	_ = jobs.Wait() // Each outcome is in the checks.
}

// isEmpty reports whether one of the server's repositories is known to have no file, in any ref.
func (k *copier) isEmpty(ctx context.Context, repo *api.Repo) bool {
	if !gitpush.IsBlank(repo) {
		return false
	}
	refs, err := gitpush.ListRefs(ctx, k.config.Client, repo.Name)
	return err == nil && len(refs) == 0
}
