package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/sync/forge"
)

const (
	// leastRest lets a burst of webhooks share a pass.
	leastRest = time.Second
	// retryAfter tries a failed pass many times before its lease ends, and outlasts a host's restart.
	retryAfter = time.Minute
	// runningFetchWait is how long a running sync lets fetches delay the removals of its next pass.
	runningFetchWait = 30 * time.Second
	// permissionsSync is the name under which a failure is reported to the server.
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
}

// errSuperseded says that the server has refused a write of a pass, since a later one has begun.
var errSuperseded = errors.New("a later pass has begun, or the cluster was recovered; if another 'spur sync --permissions' runs, stop one of them")

// keepCopying makes passes of permissions until the mirror's context ends. They run beside those of content, and make their removals before they wait for any fetch.
func (m *Mirror) keepCopying(ctx context.Context) {
	p := m.config.Permissions
	for {
		began := time.Now()
		err := m.copyPermissions(ctx)
		// However often webhooks ask for a pass, the passes stay within the host's rate limit.
		earliest, latest := min(max(p.Host.Spent(), leastRest), p.Every), p.Every
		switch {
		case errors.Is(err, errSuperseded) && !m.hasRival(ctx):
			latest = earliest // A reset or a recovery has ended the pass, and nobody reads until the next.
		case errors.Is(err, errSuperseded):
			// Two syncs could end each other's passes for ever. So the one that has lost misses a turn.
			earliest, latest = 2*p.Every, 2*p.Every
		case err != nil:
			latest = min(max(earliest, retryAfter), p.Every)
		}
		if !wait.Sleep(ctx, time.Until(began.Add(earliest))) {
			return
		}
		select {
		case <-wait.After(time.Until(began.Add(latest))):
		case <-m.copySoon:
		case <-ctx.Done():
			return
		}
	}
}

// hasRival reports whether another sync may have begun the server's newest pass.
func (m *Mirror) hasRival(ctx context.Context) bool {
	now, err := m.config.Client.Permissions(ctx)
	return err != nil || now.Copied && now.Lease.Pass != m.lastPass
}

// askForCopy brings the next pass of permissions forward.
func (m *Mirror) askForCopy() {
	select {
	case m.copySoon <- struct{}{}:
	default:
	}
}

// watchLease asks for a pass if a recovery or a reset has ended the lease early.
func (m *Mirror) watchLease(ctx context.Context) {
	if m.config.Permissions.Host == nil {
		return
	}
	now, err := m.config.Client.Permissions(ctx)
	if err == nil && now.Lease.HasEnded() && m.hasRenewed.Swap(false) {
		m.askForCopy()
	}
}

// doubtToken says why a listing may lack repositories that the host still has, if --permissions can tell.
func (m *Mirror) doubtToken(ctx context.Context) error {
	host := m.config.Permissions.Host
	if host == nil {
		return nil
	}
	_, err := host.Check(ctx)
	return err
}

// copyPermissions makes one pass, and tells the log and the server of a failure.
func (m *Mirror) copyPermissions(ctx context.Context) error {
	// This pass answers all who have asked so far.
	select {
	case <-m.copySoon:
	default:
	}
	p := m.config.Permissions
	isRenewed, err := m.tryCopy(ctx)
	m.hasRenewed.Store(isRenewed)
	switch {
	case err == nil:
		_ = m.config.Client.RetireSync(ctx, permissionsSync) // Usually there is no failure to take back.
		return nil
	case isRenewed:
		m.fail("some permissions aren't copied; the rest are, and the lease is renewed", err)
	default:
		m.fail("permissions aren't copied; people keep at most what they had, until the lease ends", err)
	}
	if !errors.Is(err, errSuperseded) {
		report := api.SyncReport{Source: "permissions of " + p.Host.String(), Error: brief(err), StaleAfterSeconds: p.TTL.Seconds()}
		_ = m.config.Client.ReportSync(ctx, permissionsSync, report) // If the server is down, the failure says so.
	}
	return err
}

func (m *Mirror) tryCopy(ctx context.Context) (isRenewed bool, _ error) {
	p := m.config.Permissions
	rank, err := p.Host.Check(ctx)
	if err != nil {
		return false, err
	}
	began, fetched := time.Now(), m.fetchedOrigins()
	inPass, err := m.config.Client.BeginPass(ctx, api.PassRequest{Host: p.Host.String(), Linked: p.Host.IsLinked(), TTLSeconds: p.TTL.Seconds()})
	if err != nil {
		return false, err
	}
	m.lastPass = inPass.Pass()
	m.checks.beginSurvey()
	survey, err := p.Host.Survey(ctx, rank)
	if err != nil {
		return false, err
	}
	if err := m.probeRank(ctx, survey); err != nil {
		return false, err
	}
	surveyed := time.Now()
	failedBefore, err := m.swapFailedParts(survey)
	if err != nil {
		m.fail("can't note which permissions have failed", err)
	}
	c := &copying{
		server: inPass, log: m.config.Log, fetched: fetched, maxDelete: m.config.MaxDelete,
		rights: rightsOf(survey, p.Host.IsLinked(), failedBefore, func(path string) string { return placeOf(p.Host.PageURL(path)) }),
	}
	if err := c.revoke(ctx); err != nil {
		return false, errors.Join(err, c.rights.doubt)
	}
	for held := range m.latestJobs(m.checks.narrowed(c.rights), nil) {
		m.jobs.urge(held)
	}
	if c.rights.doubt != nil {
		return false, c.rights.doubt
	}
	// A grant that fails makes no one's rights too wide, so the lease is renewed all the same.
	isUnfinished, notGranted := m.grant(ctx, c, surveyed, began.Add(p.TTL/2))
	if err := inPass.FinishPass(ctx); err != nil {
		return false, fenced(err)
	}
	m.owesGrants = isUnfinished
	if isUnfinished {
		m.askForCopy()
	}
	took := time.Since(began).Round(time.Millisecond)
	if took >= p.TTL {
		return false, fmt.Errorf("the pass took %s, so its lease has ended already; raise --permissions-ttl", took)
	}
	m.config.Log.Info("permissions are copied", "accounts", len(c.rights.teams[api.RosterTeam]), "repos", len(c.rights.repos), "changes", c.changes.Load(), "took", took)
	return true, errors.Join(c.rights.emptied, notGranted)
}

// grant fetches what a survey's grants open, until a deadline at the latest, and makes those that then wait for nothing.
func (m *Mirror) grant(ctx context.Context, c *copying, surveyed, deadline time.Time) (isUnfinished bool, _ error) {
	if c.repos == nil {
		if err := c.readRepos(ctx); err != nil {
			return false, err
		}
	}
	g := &granter{copying: c, times: &m.grantTimes, checks: m.checks, incomplete: map[string]bool{}}
	g.times.update(g.lacking(), surveyed)
	// Until a pass has matched the targets with the server's repositories, a job might push to the wrong one.
	if behind := slices.Concat(g.behind()); len(behind) > 0 && m.hasPlanned.Load() {
		fetching, stop := context.WithTimeout(ctx, min(m.fetchWait, time.Until(deadline)))
		m.fetchAgain(fetching, behind)
		stop()
		if err := c.readRepos(ctx); err != nil {
			return false, err
		}
	}
	err := g.grant(ctx)
	return g.unfinished, err
}

// fetchedOrigins returns the records, which say where their last pushes came from, by the repository's id on the host.
func (m *Mirror) fetchedOrigins() map[string][]state {
	byID := map[string][]state{}
	for _, r := range m.records.snapshot() {
		if id := r.known.Origin.HostID; id != "" && r.known.Key != "" {
			byID[id] = append(byID[id], r.known)
		}
	}
	return byID
}

// swapFailedParts saves the parts that a survey couldn't read, and returns those of the last. They are on disk for a sync that cron runs.
func (m *Mirror) swapFailedParts(survey *forge.Survey) (before []string, _ error) {
	path := filepath.Join(m.config.Data, hash(m.config.Client.Server()+"\n"+m.config.Permissions.Host.String())+failedSuffix)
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
