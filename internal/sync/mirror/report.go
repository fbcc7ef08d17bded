package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/base/wait"
)

// reportWithin is the longest that news waits before the server is told.
const reportWithin = 5 * time.Second

// health is what one source tells the server, so that the server can say which mirrors are stale. It is safe for concurrent use.
//
// Nothing of it is saved. Each pass begins from the server's list, which says which repositories the server holds this
// source to, and when each was last checked. So a repository that keeps failing goes on ageing through a restart.
type health struct {
	mu sync.Mutex
	// name is the sync's on the server. It is empty until a pass has read the server's list.
	name string
	// failure is why the source can't be read, or why nothing that has left it is deleted.
	failure string
	// checks are by the repositories' names, in lower case.
	checks map[string]*check
	// sent is the last report of this pass that the server took.
	sent *api.SyncReport
}

// check is the outcome of the looks at one repository.
type check struct {
	repo string
	// passed is when the last successful look began, or zero. failure is set if the newest one failed.
	passed  time.Time
	failure string
	// isHeld says that the server holds this source to the repository, and shouldBeHeld that it is this source's.
	isHeld, shouldBeHeld bool
	// awaited is set from its listing to its check, while another sync holds it.
	awaited *awaited
}

// awaited keeps another sync from taking a check that is still to come for a miss. See confirmNoOtherMirrors.
type awaited struct {
	// since is no later than the reading of isMissed, which says that the other sync has lost the repository.
	since    time.Time
	isMissed bool
}

// begin starts a pass. wanted has the repositories of the source by name, with nil for
// those that the server lacks, and held names all that the server holds the source to. others has those that it lists, and another sync holds.
func (h *health) begin(name string, wanted map[string]*api.Repo, held []string, others map[string]*awaited) {
	h.mu.Lock()
	defer h.mu.Unlock()
	checks := map[string]*check{}
	for _, repo := range held {
		checks[strings.ToLower(repo)] = &check{repo: repo, isHeld: true}
	}
	for repo, onServer := range wanted {
		c := cmp.Or(h.checks[strings.ToLower(repo)], &check{repo: repo})
		c.isHeld, c.shouldBeHeld, c.awaited = false, false, others[repo]
		if onServer != nil {
			// Another sync's repository is taken only by a check that passes.
			c.isHeld, c.shouldBeHeld = onServer.Sync == name, onServer.Sync == name || onServer.Sync == ""
			c.passed = cmp.Or(c.passed, onServer.LastChecked)
		}
		checks[strings.ToLower(repo)] = c
	}
	h.name, h.checks, h.sent = name, checks, nil
}

// noteSource saves the trouble of the source itself, which may be nil.
func (h *health) noteSource(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failure = brief(err)
}

// noteCheck saves the outcome of a look at a repository.
func (h *health) noteCheck(repo string, began time.Time, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.checks == nil {
		h.checks = map[string]*check{}
	}
	c := cmp.Or(h.checks[strings.ToLower(repo)], &check{repo: repo})
	c.failure, c.awaited = brief(err), nil
	if err == nil {
		c.passed, c.shouldBeHeld = began, true
	}
	h.checks[strings.ToLower(repo)] = c
}

// noteUnchanged counts a listing that began at some time as a check, unless a look has failed.
func (h *health) noteUnchanged(repo string, began time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.checks[strings.ToLower(repo)]; c != nil && c.failure == "" && began.After(c.passed) {
		c.passed = began
	}
}

// noteWaiting follows the check of a repository that waits for its host or for trust. It dates the last good check no later than staleSince,
// since a report has no other way to say that a repository is stale at once.
func (h *health) noteWaiting(repo string, staleSince time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.checks[strings.ToLower(repo)]; c != nil && (c.passed.IsZero() || c.passed.After(staleSince)) {
		c.passed = staleSince
	}
}

// noteOrphan lets a repository turn stale that the source no longer has, unless another sync takes over its checks.
func (h *health) noteOrphan(repo *api.Repo) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.checks[strings.ToLower(repo.Name)] = &check{
		repo: repo.Name, passed: repo.LastChecked, isHeld: true, shouldBeHeld: true,
		failure: "it has left its source, and another sync pushed it; if nothing mirrors it now, use 'spur repo delete'",
	}
}

// noteWithdrawal saves the outcome of taking a repository out of the index.
func (h *health) noteWithdrawal(repo string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.checks[strings.ToLower(repo)]; c != nil {
		c.failure, c.shouldBeHeld = brief(err), c.shouldBeHeld && err != nil
	}
}

// brief returns an error as one line that fits a report. Its hint has the command that ends it, so the rest is cut first.
func brief(err error) string {
	if err == nil {
		return ""
	}
	hint := ""
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Hint != "" {
		hint = ". " + refusal.Hint
	}
	line := strings.ReplaceAll(err.Error(), "\n", "; ")
	line = line[:min(len(line), max(api.MaxSyncErrorBytes-len(hint), api.MaxSyncErrorBytes/4))] + hint
	return strings.ToValidUTF8(line[:min(len(line), api.MaxSyncErrorBytes)], "")
}

// next returns the report to send now, or nil if the server has it.
func (h *health) next(now time.Time, staleAfter time.Duration) (name string, _ *api.SyncReport) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// Of those that are simply in step, only the oldest shows in a report.
	var checks []check
	var oldest *check
	overdueBefore := now.Add(-staleAfter / 2)
	for _, c := range h.checks {
		switch {
		case c.failure != "" || c.awaited != nil || !c.isHeld || !c.shouldBeHeld || c.passed.Before(overdueBefore):
			checks = append(checks, *c)
		case oldest == nil || c.passed.Before(oldest.passed):
			oldest = c
		}
	}
	if oldest != nil {
		checks = append(checks, *oldest)
	}
	report := summarise(checks, overdueBefore)
	report.Error, report.StaleAfterSeconds = h.failure, staleAfter.Seconds()
	if h.name == "" || reflect.DeepEqual(report, h.sent) {
		return "", nil
	}
	return h.name, report
}

// summarise lists the checks that fail or are overdue, the oldest first, and gives one time for all the
// rest. If too many fail to be listed, that time covers the others too. So no repository looks fresher than it is.
func summarise(checks []check, overdueBefore time.Time) *api.SyncReport {
	slices.SortFunc(checks, func(a, b check) int { return cmp.Or(a.passed.Compare(b.passed), cmp.Compare(a.repo, b.repo)) })
	report := &api.SyncReport{}
	var rest []time.Time
	var awaitedSince time.Time
	for _, c := range checks {
		isException := c.failure != "" || (c.shouldBeHeld && c.passed.Before(overdueBefore)) || (c.awaited != nil && c.awaited.isMissed)
		if isException && len(report.Failing) < api.MaxSyncList {
			report.Failing = append(report.Failing, api.SyncFailure{Repo: c.repo, LastChecked: c.passed, Error: c.failure})
		} else if c.shouldBeHeld {
			rest = append(rest, c.passed)
		}
		if c.awaited != nil {
			awaitedSince = c.awaited.since
		}
		switch {
		case len(report.Add)+len(report.Remove) == api.MaxSyncList:
		case c.shouldBeHeld && !c.isHeld:
			report.Add = append(report.Add, c.repo)
		case !c.shouldBeHeld && c.isHeld:
			report.Remove = append(report.Remove, c.repo)
		}
	}
	if len(rest) > 0 {
		report.LastChecked = rest[0]
	}
	if !awaitedSince.IsZero() && awaitedSince.Before(report.LastChecked) {
		report.LastChecked = awaitedSince
	}
	return report
}

func (h *health) noteSent(report *api.SyncReport) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, repo := range slices.Concat(report.Add, report.Remove) {
		if c := h.checks[strings.ToLower(repo)]; c != nil {
			c.isHeld = i < len(report.Add)
		}
	}
	h.sent = new(*report)
	h.sent.Add, h.sent.Remove = nil, nil
}

// report tells the server what has changed in each source's health.
func (m *Mirror) report(ctx context.Context) (failures error) {
	for _, s := range m.sources {
		if err := m.reportOn(ctx, s); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.label, err))
		}
	}
	return failures
}

func (m *Mirror) staleAfter() time.Duration {
	return cmp.Or(m.config.StaleAfter, api.DefaultStaleAfter)
}

func (m *Mirror) reportOn(ctx context.Context, s *source) error {
	for {
		name, report := s.health.next(time.Now(), m.staleAfter())
		if report == nil {
			return nil
		}
		labelled := *report
		labelled.Source = terminal.Safe(s.label)
		if err := m.config.Client.ReportSync(ctx, name, labelled); err != nil {
			return err
		}
		s.health.noteSent(report)
		if len(report.Add)+len(report.Remove) < api.MaxSyncList {
			return nil
		}
	}
}

// keepReporting runs beside the passes, so that a pass that hangs on one host doesn't make the others' mirrors look stale.
func (m *Mirror) keepReporting(ctx context.Context, every time.Duration) {
	for wait.Sleep(ctx, min(every/2, reportWithin)) {
		if err := m.report(ctx); err != nil && ctx.Err() == nil {
			m.fail("the server can't be told how fresh its mirrors are", err)
			wait.Sleep(ctx, every)
		}
	}
}
