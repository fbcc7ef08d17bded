package gitpush

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
)

const (
	// askBatch is how many blobs the server is asked about at once: 430 KB of JSON.
	askBatch = 10_000
	// maxTextContent is the largest content sent as a JSON string. Escapes can make
	// that six times as long, and base64 only a third longer.
	maxTextContent = 8 << 20
)

type idSet = map[blob.ID]bool

// send goes over the files twice, so that it never holds their contents: first to
// count them and learn which blobs the cluster has, while it finds their dates, and then to stream them.
func (p *pusher) send(ctx context.Context, header api.PushHeader, change change, attributes map[string]api.Attributes) (Result, error) {
	if change.dates == nil {
		var end func()
		change.dates, end = p.beginDates(ctx, header.Repo, change.commit, *cmp.Or(header.Base, new("")))
		defer end()
	}
	found, err := p.survey(ctx, change)
	if err != nil {
		return Result{}, err
	}
	dates := change.dates()
	if _, ref := api.SplitLongName(header.Repo); ref == "" {
		header.FastForward = p.isFastForward(ctx, *header.Base, change.commit)
	}
	return p.stream(ctx, header, change, attributes, found, dates)
}

func (p *pusher) stream(ctx context.Context, header api.PushHeader, change change, attributes map[string]api.Attributes, found surveyed, dates dating) (Result, error) {
	var redated []api.PushLine
	if !change.full {
		redated = dates.linesBesides(found.paths)
	}
	var result Result
	lines := func(yield func(api.PushLine, error) bool) {
		result = Result{Repo: header.Repo, Commit: change.commit, Changed: true, Full: change.full}
		for file, err := range p.source.tree.read(ctx, change.files, firstSight(found.held)) {
			line := result.line(file)
			line.Attributes, line.Date = attributes[file.path], dates.ByPath[file.path]
			if !yield(line, err) {
				return
			}
			if p.options.Progress != nil {
				p.options.Progress(float64(result.Files) / float64(found.count))
			}
		}
		each(redated)(yield)
	}
	header.Commit, header.Full, header.Files, header.Dates = change.commit, change.full, found.count+len(redated), dates.coverage
	answer, err := p.client.Push(ctx, client.Push{Header: header, Lines: lines, Wait: p.options.Wait})
	if api.HasCode(err, api.CodeHasReaders) {
		return Result{}, p.errGuess()
	}
	if api.HasCode(err, api.CodeOtherSource) {
		return Result{}, fmt.Errorf("%w: %w", errSourceMoved, err)
	}
	if err != nil {
		return Result{}, markUnanswered(err)
	}
	p.hasHistory = answer.HistoryCommit != nil
	result.Origin, result.Searchable = *header.Origin, answer.Searchable
	return result, nil
}

// surveyed is what a push must know of its files before it sends the first.
type surveyed struct {
	count int
	// held has those of their blobs that the cluster holds.
	held idSet
	// paths is empty for a full push.
	paths map[string]bool
}

func (p *pusher) survey(ctx context.Context, change change) (surveyed, error) {
	found, batch := surveyed{held: idSet{}, paths: map[string]bool{}}, map[string]blob.ID{}
	ask := func() error {
		ids := make([]string, 0, len(batch))
		for name := range batch {
			ids = append(ids, name)
		}
		missing, err := p.client.MissingBlobs(ctx, ids)
		for _, name := range missing {
			delete(batch, name)
		}
		for _, id := range batch {
			found.held[id] = true
		}
		clear(batch)
		return err
	}
	for file, err := range change.files {
		if err != nil {
			return found, err
		}
		found.count++
		if !change.full {
			found.paths[file.path] = true
		}
		if file.kind == regular && file.id != (blob.ID{}) && !p.uploadAll {
			batch[file.id.String()] = file.id
		}
		if len(batch) == askBatch {
			if err := ask(); err != nil {
				return found, err
			}
		}
	}
	return found, ask()
}

// firstSight wants a file's content unless the cluster holds it or it came earlier in the push.
func firstSight(held idSet) func(file) bool {
	sent := idSet{}
	return func(f file) bool {
		if f.kind != regular || held[f.id] || sent[f.id] {
			return false
		}
		if f.id != (blob.ID{}) {
			sent[f.id] = true
		}
		return true
	}
}

func lineAt(path string) api.PushLine {
	if utf8.ValidString(path) {
		return api.PushLine{Path: path}
	}
	return api.PushLine{PathBase64: []byte(path)}
}

// line counts a file, and puts it as the API wants it.
func (r *Result) line(f loaded) api.PushLine {
	r.Files++
	line := lineAt(f.path)
	switch {
	case f.kind == deleted:
		line.Delete = true
	case f.kind == symlink:
		line.Symlink = true
	case f.kind == oversized:
		line.Oversized = true
		r.Oversized++
	case f.content == nil:
		line.Blob = f.id.String()
	default:
		r.Uploaded++
		r.Bytes += int64(len(f.content))
		if len(f.content) <= maxTextContent && bytes.IndexByte(f.content, 0) < 0 && utf8.Valid(f.content) {
			line.Content = new(string(f.content))
		} else {
			line.ContentBase64 = f.content
		}
	}
	return line
}
