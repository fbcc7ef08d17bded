package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Spur asks for pages of Limit files, with up to MaxLines lines of each.
type Spur struct{ Limit, MaxLines int }

func (s Spur) search(q queries.Query) api.SearchRequest {
	return api.SearchRequest{
		Query: q.InContent(), Limit: s.Limit, MaxLines: s.MaxLines, MaxLocations: api.DefaultMaxLocations, TimeoutMS: api.MaxTimeoutMS,
	}
}

func (s Spur) ask(ctx context.Context, l *link, q queries.Query, export bool, answer *bytes.Buffer) error {
	if export {
		return l.post(ctx, "/api/v1/export", api.ExportRequest{Query: q.InContent()}, answer)
	}
	return l.post(ctx, "/api/v1/search", s.search(q), answer)
}

func (Spur) stable(answer []byte) []byte {
	// A page's cursor, and an export's snapshot, come after its files and its reasons.
	end := bytes.LastIndex(answer, []byte(`"snapshot":`))
	if end < 0 {
		return answer
	}
	const maxCursor = 64 << 10
	from := max(0, end-maxCursor)
	if cursor := bytes.LastIndex(answer[from:end], []byte(`"cursor":`)); cursor >= 0 {
		end = from + cursor
	}
	return answer[:end]
}

func (s Spur) check(truth *Truth, q queries.Query, export bool, answer []byte) error {
	if export {
		return checkExport(truth, q, answer)
	}
	var page api.SearchResponse
	if err := json.Unmarshal(answer, &page); err != nil {
		return err
	}
	if truth != nil {
		return truth.judge(q).page(s.search(q), &page)
	}
	return cmp.Or(load.LinesMatch(q.Regexp(), &page), cutShort(&page))
}

func checkExport(truth *Truth, q queries.Query, answer []byte) error {
	if truth == nil {
		var done api.ExportDone
		last := answer[bytes.LastIndexByte(bytes.TrimSpace(answer), '\n')+1:]
		if json.Unmarshal(last, &done) != nil || !done.Done || done.Partial {
			return fmt.Errorf("the export is incomplete, and ends with %.300q", last)
		}
		return nil
	}
	j := truth.judge(q)
	for text := range bytes.Lines(answer) {
		var line struct {
			api.ExportFile
			api.ExportDone
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return err
		}
		if line.Done {
			return j.exportDone(&line.ExportDone)
		}
		if err := j.exported(&line.ExportFile); err != nil {
			return err
		}
	}
	return errors.New("the export has no closing line")
}
