package searcher

import (
	"context"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/wire"
)

// describeBatch keeps one call to a few tens of milliseconds.
const describeBatch = 1000

var unreadable = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_search_unreadable_locations_total",
	Help: "Locations that a shard returned and the catalog's second check removed. Any is a bug.",
})

// describe names the repositories of these files. The catalog checks access a
// second time, and a location that fails is removed.
func (j *job) describe(ctx context.Context, files []*wire.File) (map[uint32]*wire.RepoName, error) {
	names := map[uint32]*wire.RepoName{}
	for _, repo := range j.begin.Named {
		names[repo.Id] = repo
	}
	var ids []uint32
	for _, file := range files {
		for _, part := range file.Parts() {
			for _, location := range part.Locations {
				if names[location.Repo] == nil {
					ids = append(ids, location.Repo)
				}
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	repos, err := j.describeIDs(ctx, ids)
	if err != nil {
		return nil, err
	}
	for _, repo := range repos {
		names[repo.Id] = repo
	}
	if j.names != nil {
		if err := j.names.apply(names); err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		file.Locations = slices.DeleteFunc(file.Locations, func(location *wire.Location) bool {
			if names[location.Repo] != nil {
				return false
			}
			unreadable.Inc()
			slog.Error("a shard returned a location that the caller can't read", "repo", location.Repo, "epoch", j.begin.View.AccessEpoch)
			return true
		})
	}
	return names, nil
}

// describeIDs returns the names of those of the repositories and refs that the caller may search.
func (j *job) describeIDs(ctx context.Context, ids []uint32) (all []*wire.RepoName, _ error) {
	for batch := range slices.Chunk(ids, describeBatch) {
		ctx, cancel := catalogContext(ctx, j.due)
		repos, err := j.Catalog.Describe(ctx, j.begin, batch)
		cancel()
		if err != nil {
			return nil, err
		}
		all = append(all, repos...)
	}
	return all, nil
}

// answer returns what follows the results that have been delivered.
func (p *page) answer() (*api.SearchResponse, error) {
	if len(p.hits) == p.given {
		return p.answerUpTo(nil, nil)
	}
	return p.answerUpTo(p.hits[p.given-1].Key, p.shownAfter(p.hits[:p.given]))
}

// answerUpTo takes the key of the last result, or nil if no other follows, and wire.Cursor's SpreadShown.
func (p *page) answerUpTo(last, spreadShown []byte) (resp *api.SearchResponse, err error) {
	more := last != nil
	resp = pageFor(p.closing(
		reason{api.ReasonLimit, more},
		reason{api.ReasonLines, p.cutLines},
		reason{api.ReasonLocations, p.cutLocations},
		reason{api.ReasonAccessLost, p.passedReadable},
	))
	resp.Commits, resp.WebURLs = p.commits, p.webURLs
	for _, repo := range p.begin.Named {
		resp.Commits[repo.Name] = repo.Commit
	}
	if more {
		resp.Cursor, err = p.cursor(last, spreadShown)
	}
	return resp, err
}

// pageFor returns a page that says what a closing line does.
func pageFor(closing *api.ExportDone) *api.SearchResponse {
	return &api.SearchResponse{
		Partial: closing.Partial, PartialReasons: closing.PartialReasons, OversizedFiles: closing.OversizedFiles,
		Snapshot: closing.Snapshot, Shards: closing.Shards, Lag: closing.Lag, Stale: closing.Stale,
		Damaged: closing.Damaged, DamagedRepos: closing.DamagedRepos, Withheld: closing.Withheld, HistoryScope: closing.HistoryScope,
	}
}

// reason is one of the API's partial_reasons, and whether it holds.
type reason struct {
	name  string
	holds bool
}

// closing says what an answer covers and leaves out.
func (j *job) closing(reasons ...reason) *api.ExportDone {
	done := &api.ExportDone{
		Done: true, OversizedFiles: j.gaps.oversized, Damaged: j.begin.Damaged, DamagedRepos: int(j.begin.DamagedRepos),
		Snapshot: FormatSnapshot(j.begin.Snapshot()),
		Shards:   api.Shards{Total: j.begin.Cluster.Serving().Len(), Missing: int(j.gaps.missing.GetCardinality())},
		Lag:      Lag(j.begin.Lag),
		Stale:    api.Stale(Lag(j.begin.Stale)),
	}
	if j.begin.WithHistory != nil {
		done.HistoryScope = api.HistoryScope{WithHistory: new(int(*j.begin.WithHistory)), WithoutHistory: new(int(j.begin.GetWithoutHistory()))}
	}
	withheld := slices.Concat(j.begin.WithheldRepos, j.begin.WithheldHistories)
	done.Withheld = withheld[:min(len(withheld), api.MaxWithheld)]
	reasons = append(reasons,
		reason{api.ReasonShardsMissing, done.Shards.Missing > 0},
		reason{api.ReasonBudget, j.gaps.outOfBudget},
		reason{api.ReasonDamaged, len(done.Damaged) > 0},
		reason{api.ReasonHistory, len(j.begin.WithheldHistories) > 0},
		reason{api.ReasonWithheld, len(j.begin.WithheldRepos) > 0 || j.begin.WithholdsMore},
		reason{api.ReasonOversizedFiles, j.gaps.oversized > 0},
	)
	for _, r := range reasons {
		if r.holds {
			done.Partial = true
			done.PartialReasons = append(done.PartialReasons, r.name)
		}
	}
	return done
}

// Lag gives a lag report its public form.
func Lag(lag *wire.Lag) api.Lag {
	public := api.Lag{Repos: int(lag.GetRepos()), Newer: int(lag.GetNewer())}
	for _, behind := range lag.GetBehind() {
		public.MaxSeconds = max(public.MaxSeconds, behind.Seconds)
		public.Behind = append(public.Behind, api.Behind{Repo: behind.Repo, Seconds: behind.Seconds, Newer: behind.Newer})
	}
	return public
}

func locate(location *wire.Location, names map[uint32]*wire.RepoName) api.Location {
	repo := names[location.Repo]
	public := api.Location{Repo: repo.Name, Commit: repo.Commit, Date: date.Date(location.Date).Time()}
	_, public.Ref = api.SplitLongName(repo.Name)
	path := location.Path
	if wire.IsHistory(location.Repo) {
		commit := patch.CommitOf(path)
		public.Commit, public.Mainline, path = commit.ID, new(!commit.Side), patch.Path(path)
	}
	public.Path, public.PathBase64 = api.EncodePath(string(path))
	return public
}
