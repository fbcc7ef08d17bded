package searcher

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A job's rights are those of the moment at which it began, and its caller decides how long it takes to read the answer.
// So an answer that is sent in pieces asks again before each but the first.

// lostRepos returns those of some repositories that the caller can no longer read. It fails if their token or account has ended.
func (j *job) lostRepos(ctx context.Context, repos *roaring.Bitmap) (*roaring.Bitmap, error) {
	beginCtx, cancel := catalogContext(ctx, nil)
	defer cancel()
	req := &wire.BeginRequest{Credentials: j.caller, Query: anyQuery, Snapshot: j.begin.View.ContentEpoch}
	if j.begin.View.OfHistories {
		req.Query = anyHistoryQuery
	}
	begin, err := j.Catalog.Begin(beginCtx, req)
	if err != nil {
		return nil, err
	}
	present := &job{Searcher: j.Searcher, begin: begin}
	readable, err := present.describeIDs(ctx, repos.ToArray())
	if err != nil {
		return nil, err
	}
	lost := repos.Clone()
	for _, repo := range readable {
		if !begin.View.Withholds(repo.Id) {
			lost.Remove(repo.Id)
		}
	}
	return lost, nil
}

// hasRegained reports whether a repository has been readable again that earlier pages passed because their caller had lost it.
// One may have been, if there were too many to list.
func (j *job) hasRegained(ctx context.Context, cursor *wire.Cursor) (bool, error) {
	if cursor.PassedReadable || len(cursor.LostRepos) >= wire.MostLostRepos {
		return true, nil
	}
	readable, err := j.describeIDs(ctx, cursor.LostRepos)
	return len(readable) > 0, err
}

// anyQuery has the catalog work out the caller's rights, and look up no names. anyHistoryQuery has it list the withheld histories too.
const anyQuery, anyHistoryQuery = "any", "any type:diff"

// ErrLostRepo ends an answer that can't go on without a repository that its caller has lost.
func ErrLostRepo() error {
	return api.Errorf(api.CodeUnavailable, "Send the request again.", "you have lost a repository while this answer was being sent")
}

// checkStillReadable fails unless the caller can still read all of some repositories.
func (j *job) checkStillReadable(ctx context.Context, repos *roaring.Bitmap) error {
	lost, err := j.lostRepos(ctx, repos)
	if err == nil && !lost.IsEmpty() {
		return ErrLostRepo()
	}
	return err
}

// CheckStillReadable fails unless a caller can still read a repository's commit of a snapshot, whatever its name is by now.
func (s *Searcher) CheckStillReadable(ctx context.Context, who *wire.Credentials, snapshot uint64, repo uint32) error {
	j := &job{Searcher: s, caller: who, begin: &wire.BeginResponse{View: &wire.View{ContentEpoch: snapshot}}}
	return j.checkStillReadable(ctx, roaring.BitmapOf(repo))
}
