package searcher

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/wire"
)

// exportPast is Export with rev:at.time. It adds up an export of the patches, and then gives out the files that have lines left.
func (s *Searcher) exportPast(ctx context.Context, who *wire.Credentials, req *api.ExportRequest, out ExportOutput) (done *api.ExportDone, err error) {
	if req.Cursor != "" {
		return nil, errCursor("belongs to another query")
	}
	sum, request := newPastSum(), ctx // The closing line is sent after the export has ended.
	err = s.export(ctx, who, req, sum, pastMemory, func(ctx context.Context, e *export) error {
		switch {
		case sum.isCut || !e.gaps.missing.IsEmpty():
			return errSumLacksShard()
		case e.gaps.oversized > 0:
			return e.errSumLacksPatch(ctx)
		case e.state.AccessLost:
			return rpc.Unavailable("a history was withheld or closed while its patches were added up")
		case e.isUnfinished():
			return e.errUnfinished(narrowing)
		}
		files := sum.sorted()
		if err := e.writePast(request, files, out); err != nil {
			return err
		}
		given := e.adviseWith(ctx, advice.Facts{Empty: len(files) == 0})
		done = e.closing(reason{api.ReasonAccessLost, e.state.AccessLost})
		done.Hint, done.Suggestion = given.Hint, given.Suggestion
		return nil
	})
	return done, err
}

func (e *export) writePast(ctx context.Context, files []*pastFile, out ExportOutput) error {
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
	if len(files) == 0 {
		return nil
	}
	return out.Flush() // It may find that a repository is lost.
}
