package searcher

import (
	"context"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/wire"
)

// A file's patches lie on any shards, so a query with rev:at.time is an export of them that the gateway adds up, again for each page.

// sumPast gives use the files that matched at a query's date, and the closing line of an answer that has them all.
func (s *Searcher) sumPast(ctx context.Context, who *wire.Credentials, req *api.ExportRequest, use func(*export, []*pastFile, *api.ExportDone) error) error {
	sum := &pastSum{files: map[pastKey]*pastFile{}}
	return s.export(ctx, who, req, sum, pastMemory, func(ctx context.Context, e *export) error {
		switch {
		case !e.query.IsPast:
			return api.Errorf(api.CodeInvalidQuery, "Run 'spur upgrade finish'.", "this cluster doesn't know rev:at.time until its upgrade is finished")
		case sum.isCut || !e.gaps.missing.IsEmpty():
			return errSumLacksShard()
		case e.gaps.oversized > 0:
			return errSumLacksPatch()
		case e.state.AccessLost:
			return rpc.Unavailable("a history was withheld or closed while its patches were added up")
		case e.isUnfinished():
			return api.Errorf(api.CodeTooBroad, narrowing, "too many patches may match to add them up in time")
		}
		files, done := sum.sorted(), e.closing()
		given := e.adviseWith(ctx, advice.Facts{Empty: len(files) == 0})
		done.Hint, done.Suggestion = given.Hint, given.Suggestion
		return use(e, files, done)
	})
}

// exportPast is Export with rev:at.time.
func (s *Searcher) exportPast(ctx context.Context, who *wire.Credentials, req *api.ExportRequest, out ExportOutput) (done *api.ExportDone, err error) {
	if req.Cursor != "" {
		return nil, errCursor("belongs to another query")
	}
	err = s.sumPast(ctx, who, req, func(e *export, files []*pastFile, closing *api.ExportDone) error {
		out.DropLost(func(repos *roaring.Bitmap) (*roaring.Bitmap, error) { return e.noteLost(ctx, repos) })
		for _, file := range files {
			out.BeginFile(file.repo.Id, &file.head)
			for line := range file.each {
				out.AddLine(line)
			}
			if err := out.EndFile(&file.head); err != nil {
				return err
			}
		}
		if len(files) > 0 {
			if err := out.Flush(); err != nil { // It may find that a repository is lost.
				return err
			}
		}
		done = e.closing(reason{api.ReasonAccessLost, e.state.AccessLost})
		done.Hint, done.Suggestion = closing.Hint, closing.Suggestion
		return nil
	})
	return done, err
}

// searchPast is Search with rev:at.time. Its cursor has the last file's order.
func (s *Searcher) searchPast(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out PageOutput) (resp *api.SearchResponse, err error) {
	whole, cursor := &api.ExportRequest{Query: req.Query, Snapshot: req.Snapshot, TimeoutMS: req.TimeoutMS}, &wire.Cursor{}
	if req.Cursor != "" {
		if !unseal(req.Cursor, cursor) || cursor.QueryHash != xxhash.Sum64String(req.Query) {
			return nil, errCursor("is malformed, or belongs to another query")
		}
		whole.Snapshot = FormatSnapshot(wire.Point{Cluster: &wire.Cluster{Id: cursor.Cluster}, Epoch: cursor.Epoch, Hash: cursor.Hash})
		if req.Snapshot != "" && req.Snapshot != whole.Snapshot {
			return nil, errCursor("belongs to another snapshot")
		}
	}
	err = s.sumPast(ctx, who, whole, func(e *export, files []*pastFile, done *api.ExportDone) (err error) {
		first, wasGiven := slices.BinarySearchFunc(files, string(cursor.After), func(file *pastFile, after string) int { return strings.Compare(file.order, after) })
		if wasGiven {
			first++
		}
		resp, err = e.writePastPage(ctx, req, files[first:], out)
		if err == nil {
			resp.Hint, resp.Suggestion = done.Hint, done.Suggestion
		}
		return err
	})
	return resp, err
}

func (e *export) writePastPage(ctx context.Context, req *api.SearchRequest, files []*pastFile, out PageOutput) (_ *api.SearchResponse, err error) {
	page := delivery{out: out, commits: map[string]string{}}
	out.CheckEachPiece(func() error { return e.checkStillReadable(ctx, &page.unsent) }, func() {})
	for _, repo := range e.begin.Named {
		page.commits[repo.Name] = repo.Commit
	}
	for ; page.given < min(len(files), req.Limit) && page.size() < out.Capacity(); page.given++ {
		file := files[page.given]
		result, lines := api.Result{Language: file.language, Lossy: file.head.Lossy}, 0
		page.unsent.Add(file.repo.Id)
		page.noteRepo(file.repo)
		out.BeginResult(&result)
		out.AddLocation(&api.Location{Repo: file.head.Repo, Commit: file.head.Commit, Path: file.head.Path, PathBase64: file.head.PathBase64, Date: file.head.Date})
		for line := range file.each {
			if lines == req.MaxLines {
				result.MoreLines, page.cutLines = true, true
				break
			}
			out.AddLine(line)
			lines++
		}
		out.EndResult(&result)
	}
	more := page.given < len(files)
	resp := pageFor(e.closing(reason{api.ReasonLimit, more}, reason{api.ReasonLines, page.cutLines}))
	resp.Commits, resp.WebURLs = page.commits, page.webURLs
	if more {
		resp.Cursor, err = formatCursor(e.position([]byte(files[page.given-1].order)))
	}
	return resp, err
}
