package bench

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Server is a search engine to time.
type Server struct {
	Name, URL, Token string
	// Processes are those whose CPU time counts.
	Processes []local.Process
	Protocol  Protocol
}

// Protocol is how to ask an engine for a first page or an export, and how to judge its answer.
type Protocol interface {
	request(q queries.Query, export bool) (path string, body any)
	// stable returns the part of an answer that says what was found, without
	// timings, so that an answer seen before needn't be kept again.
	stable(answer []byte) []byte
	// check judges an answer by the truth, or by itself if that is nil.
	check(truth *Truth, q queries.Query, export bool, answer []byte) error
}

// Spur asks for pages of Limit files, with up to MaxLines lines of each.
type Spur struct{ Limit, MaxLines int }

func (s Spur) search(q queries.Query) api.SearchRequest {
	return api.SearchRequest{
		Query: q.InContent(), Limit: s.Limit, MaxLines: s.MaxLines, MaxLocations: api.DefaultMaxLocations, TimeoutMS: api.MaxTimeoutMS,
	}
}

func (s Spur) request(q queries.Query, export bool) (string, any) {
	if export {
		return "/api/v1/export", api.ExportRequest{Query: q.InContent()}
	}
	return "/api/v1/search", s.search(q)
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

// Zoekt asks zoekt-webserver's JSON API (-rpc) for pages of Limit files.
type Zoekt struct{ Limit int }

func (z Zoekt) request(q queries.Query, export bool) (string, any) {
	rule := "case:no"
	if q.Sensitive {
		rule = "case:yes"
	}
	// Left to itself, the API derives about this limit for a shard, at the cost of a second search.
	options := map[string]int64{"MaxDocDisplayCount": int64(z.Limit), "ShardMaxMatchCount": int64(5*z.Limit + z.Limit/25), "MaxWallTime": int64(20 * time.Second)}
	if export {
		options = map[string]int64{"ShardMaxMatchCount": 1e9, "TotalMaxMatchCount": 1e9, "MaxWallTime": int64(5 * time.Minute)}
	}
	return "/api/search", map[string]any{"Q": rule + " content:" + queries.Quote(q.Expr()), "Opts": options}
}

func (Zoekt) stable(answer []byte) []byte {
	return answer[max(0, bytes.Index(answer, []byte(`"Files":`))):]
}

// check asks less of Zoekt than of Spur: only the right files.
func (z Zoekt) check(truth *Truth, q queries.Query, export bool, answer []byte) error {
	var reply struct {
		Result struct {
			Files []struct{ Repository, FileName string }
		}
	}
	if err := json.Unmarshal(answer, &reply, jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	want := 0
	for t := range truth.matches[q] {
		want += len(t.places)
	}
	if !export {
		want = min(want, z.Limit)
	}
	for _, file := range reply.Result.Files {
		if at := (place{file.Repository, file.FileName}); truth.matches[q][truth.at[at]] == nil {
			return fmt.Errorf("%q doesn't match", at)
		}
	}
	if got := len(reply.Result.Files); got != want {
		return fmt.Errorf("the answer has %d files, not %d", got, want)
	}
	return nil
}
