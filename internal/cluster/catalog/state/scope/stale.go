package scope

import (
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audienceset"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// stale reports the stale mirrors among the repositories that concern the caller. It is nil if there are none.
func (s *scope) stale(at time.Time) *wire.Lag {
	report := &staleReport{scope: s}
	count := s.catalog.Mirrors.CountStale(report, at)
	if count == 0 {
		return nil
	}
	return &wire.Lag{Repos: uint32(count), Behind: s.nameBehind(&report.worst)}
}

// allowsOwner reports whether the query allows an owner's repositories, apart from any that it singles out.
func (s *scope) allowsOwner(owner uint32) bool { return !s.hasNames || s.namesAllow(repos.NoID, owner) }

// selectionOf returns the groups that a reader can read, and that the query allows, apart from what it singles out.
func (s *scope) selectionOf(reader access.Reader) *audienceset.Selection {
	selection := &audienceset.Selection{Reader: reader, AllBut: s.allowsOwner(repos.NoID)}
	for i, term := range s.terms {
		if s.query.Terms[i].Kind == query.Org && s.allowsOwner(term.id) != selection.AllBut {
			selection.Owners.Add(term.id)
		}
	}
	return selection
}

// staleReport shows a scope to package syncs, and collects the repositories that are furthest behind.
type staleReport struct {
	scope *scope
	worst furthestBehind
}

func (r *staleReport) Selection() *audienceset.Selection {
	return r.scope.selectionOf(r.scope.readerThenAndNow())
}

func (r *staleReport) Includes(repo uint32) bool {
	return r.scope.mayKnow(repo) && r.scope.allowsRepo(repo)
}

func (r *staleReport) Exceptions() []uint32 {
	return append(r.scope.catalog.Table.ChangedAfter(r.scope.content), r.scope.singledOut().ToArray()...)
}

func (r *staleReport) NoteStale(repo uint32, age time.Duration) bool {
	return r.worst.add(behind{repo: repo, age: age})
}

// The status names a few failures of each of the first syncs that are in trouble. ListSyncs has the rest.
const (
	syncsInStatus    = 100
	failuresInStatus = 5
)

// ListSyncs returns the next syncs by name.
func (v *View) ListSyncs(req *wire.ListSyncsRequest, at time.Time) *wire.ListSyncsResponse {
	resp, size := &wire.ListSyncsResponse{}, 0
	for _, status := range v.catalog.Mirrors.Statuses(&staleReport{scope: v.catalog.adminScope()}, at) {
		if status.Sync.Name <= req.After {
			continue
		}
		if len(resp.Syncs) == fold.MaxListed || size >= fold.MaxPageBytes {
			resp.More = true
			break
		}
		resp.Syncs = append(resp.Syncs, status)
		size += status.SizeVT()
	}
	return resp
}

// Mirrors sums up all mirrors, for the status.
func (v *View) Mirrors(at time.Time) *wire.MirrorStatus {
	summary := &wire.MirrorStatus{Stale: v.catalog.adminScope().stale(at), Lease: v.catalog.Identity.Lease(at)}
	for _, status := range v.catalog.Mirrors.Statuses(&staleReport{scope: v.catalog.adminScope()}, at) {
		report := status.Sync
		// A sync that has ended without ever bringing a repository misleads no one.
		hasEnded := status.Repos == 0 && syncs.IsStale(report, report.ReportedMs, at)
		fails := (report.Error != "" || len(report.Failing) > 0) && !hasEnded
		if fails {
			summary.FailingSyncs++
		}
		if (fails || status.StaleRepos > 0) && len(summary.Troubled) < syncsInStatus {
			status.Sync = &wire.Sync{
				Name: report.Name, Source: report.Source, StaleAfterMs: report.StaleAfterMs, CheckedMs: report.CheckedMs, Error: report.Error,
				BeganMs: report.BeganMs, ReportedMs: report.ReportedMs, Failing: report.Failing[:min(len(report.Failing), failuresInStatus)],
			}
			summary.Troubled = append(summary.Troubled, status)
		}
	}
	return summary
}
