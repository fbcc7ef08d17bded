package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// maxStaleAfter is long enough to mean never.
const maxStaleAfter = 100 * 365 * 24 * time.Hour

func (s *Server) putSync(c *call) error {
	name := c.r.PathValue("name")
	var report api.SyncReport
	if err := c.decode(&report); err != nil {
		return err
	}
	if err := cmp.Or(limits.CheckName("a sync's name", name), checkSyncReport(report)); err != nil {
		return err
	}
	row := &wire.Sync{
		Name: name, Source: report.Source, CheckedMs: toMillis(report.LastChecked), Error: report.Error,
		StaleAfterMs: int64(math.Ceil(1000 * cmp.Or(report.StaleAfterSeconds, api.DefaultStaleAfter.Seconds()))),
	}
	for _, failure := range report.Failing {
		row.Failing = append(row.Failing, &wire.SyncFailure{Name: failure.Repo, CheckedMs: toMillis(failure.LastChecked), Error: failure.Error})
	}
	command := &wire.ReportSync{Sync: row, Add: report.Add, Remove: report.Remove}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_ReportSync{ReportSync: command}}, api.SyncName{Name: name})
}

func checkSyncReport(report api.SyncReport) error {
	if report.StaleAfterSeconds < 0 || report.StaleAfterSeconds > maxStaleAfter.Seconds() {
		return api.Errorf(api.CodeInvalidRequest, "Leave it out for 10 minutes.", "stale_after_seconds must be between 0 and %.0f", maxStaleAfter.Seconds())
	}
	names, texts := slices.Concat(report.Add, report.Remove), []string{report.Error}
	if max(len(names), len(report.Failing)) > api.MaxSyncList {
		return api.Errorf(api.CodeTooLarge, "Add and remove the rest in further reports. List the failures that have lasted longest, and let last_checked cover the others.",
			"a report may add and remove at most %[1]d repositories, and list at most %[1]d failures", api.MaxSyncList)
	}
	for _, failure := range report.Failing {
		names, texts = append(names, failure.Repo), append(texts, failure.Error)
	}
	for _, name := range names {
		if err := limits.CheckRepoName(name); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(texts, func(text string) bool { return len(text) > api.MaxSyncErrorBytes }) {
		return api.Errorf(api.CodeTooLarge, "Shorten it.", "an error may have at most %d bytes", api.MaxSyncErrorBytes)
	}
	return limits.CheckSource(report.Source)
}

func (s *Server) retireSync(c *call) error {
	name := c.r.PathValue("name")
	if err := limits.CheckName("a sync's name", name); err != nil {
		return err
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_RetireSync{RetireSync: &wire.RetireSync{Name: name}}}, api.SyncName{Name: name})
}

// waitReasons are Spur's own words, since the admin is shown commands to run, and a token that can only push may set a wait.
var waitReasons = map[api.Awaited]string{
	"":                     "",
	api.AwaitsOrigin:       "its clone's origin didn't answer; run 'spur push' again, or with --repo to give readers HEAD",
	api.AwaitsGitPush:      "its clone has commits that its origin lacks; run 'git push', and 'spur push' again",
	api.AwaitsName:         "its clone has no remote named origin; run 'git remote rename NAME origin', and 'spur push' again",
	"agreement":            "its clone differs from the first remote that it has gained; upgrade spur there, and run 'spur push' again",
	api.AwaitsCheckout:     "its clone isn't at the branch that readers follow; check that out, run 'git pull', and 'spur push' again",
	api.AwaitsNamedPush:    "its source may now be another project; if readers should get what is there, run 'spur push --repo'",
	api.AwaitsConfirmation: "its readers get nothing until a push vouches for what it holds; run 'spur push' at its source, which says how",
}

func (s *Server) putWait(c *call) error {
	name := c.r.PathValue("name")
	var wait api.Wait
	if err := c.decode(&wait); err != nil {
		return err
	}
	if err := cmp.Or(checkPlainName(name, "Give the repository, whose wait holds for all its refs."), c.pushOwners().Check(name)); err != nil {
		return err
	}
	reason, isKnown := waitReasons[wait.For]
	if !isKnown {
		return api.Errorf(api.CodeInvalidRequest, `Give "origin", "git_push", "remote_name", "agreement" or "confirmation", or "" to end the wait.`, "a push can't wait for %.80q", wait.For)
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_SetWait{SetWait: &wire.SetWait{Name: name, Reason: reason}}}, api.SyncName{Name: name})
}

func (s *Server) listSyncs(c *call) error {
	p := c.params()
	if p.err != nil {
		return p.err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := s.cfg.Catalog.ListSyncs(ctx, &wire.ListSyncsRequest{After: p.Get("cursor")})
	if err != nil {
		return err
	}
	list := api.SyncList{Syncs: describeSyncs(page.Syncs)}
	if page.More {
		list.Cursor = list.Syncs[len(list.Syncs)-1].Name
	}
	return c.answer(list)
}

func describeSyncs(statuses []*wire.SyncStatus) (syncs []api.Sync) {
	for _, status := range statuses {
		row := status.Sync
		sync := api.Sync{
			Name: row.Name, Source: row.Source, StaleAfterSeconds: float64(row.StaleAfterMs) / 1000,
			LastReport: fromMillis(row.ReportedMs), LastChecked: fromMillis(row.CheckedMs), Error: row.Error,
			Repos: int(status.Repos), StaleRepos: int(status.StaleRepos), FailingRepos: int(status.FailingRepos),
		}
		for _, failure := range row.Failing {
			sync.Failing = append(sync.Failing, api.SyncFailure{Repo: failure.Name, LastChecked: fromMillis(failure.CheckedMs), Error: failure.Error})
		}
		syncs = append(syncs, sync)
	}
	return syncs
}

// describeMirror adds what a repository's sync has reported. An error may tell of hosts and of other repositories, so only the admin gets it.
func describeMirror(repo *api.Repo, mirrored *wire.Mirrored, isAdmin bool) {
	repo.LastChecked, repo.Stale = fromMillis(mirrored.GetCheckedMs()), mirrored.GetStale()
	if isAdmin {
		repo.Sync, repo.SyncError = mirrored.GetSync(), mirrored.GetError()
	}
}

// toMillis and fromMillis write an unknown time as 0.
func toMillis(t time.Time) int64 { return max(t.UnixMilli(), 0) }

func fromMillis(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}
