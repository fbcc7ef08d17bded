package gateway

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/store/tree"
)

// folder reads and writes its list in parts, since git allows names that make it over 100 MB of JSON.
func (b *browser) folder(c *call) error {
	ticket, err := b.admitView(c)
	if err != nil {
		return err
	}
	defer ticket.Leave()
	v, err := b.openView(c)
	if err != nil {
		return err
	}
	v.path = strings.Trim(v.path, "/")
	c.w.Header().Set("Spur-Snapshot", searcher.FormatSnapshot(v.Point()))
	out := folderStream{stream: newStream(c, jsonType)}
	defer out.close()
	if err := out.begin(v); err != nil {
		return err
	}
	var last *tree.Child
	for {
		children, more, err := b.listPart(c.r.Context(), v, last, limits.FolderEntries-out.entries)
		if err != nil {
			return unreadableTree(err)
		}
		if len(children) == 0 && v.path != "" {
			return v.lacks("folder")
		}
		before := out.Size()
		if err := out.add(children); err != nil {
			return err
		}
		ticket.Settle(time.Duration(out.Size()-before) * cost.AnswerByte)
		if !more || out.isFull() {
			return out.end(more)
		}
		last = &children[len(children)-1]
		if err := awaitNextPart(c.r.Context(), ticket); err != nil {
			return err
		}
	}
}

func (b *browser) listPart(ctx context.Context, v *view, after *tree.Child, limit int) (children []tree.Child, more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	err = b.readTree(ctx, v, func(t tree.Tree) (err error) {
		children, more, err = t.List(ctx, []byte(v.path), after, limit)
		return err
	})
	return children, more, err
}

// awaitNextPart is admitView for a request that has begun.
func awaitNextPart(ctx context.Context, ticket *admit.Ticket) error {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	if err := ticket.Reserve(ctx, admit.Need{Work: cost.Request}); err != nil {
		return err
	}
	ticket.Settle(cost.Request)
	return nil
}

// folderStream writes an api.Tree.
type folderStream struct {
	stream
	entries int
	spread  sharding.Spread
}

// folderEnd is what follows the last entry.
const folderEnd = `],"truncated":%t}` + "\n"

func (s *folderStream) begin(v *view) error {
	s.spread = v.Spread
	empty := api.Tree{Repo: v.Repo.Name, Commit: v.Repo.Indexed.GetId()}
	empty.Path, _ = api.EncodePath(v.path)
	return s.encodeUpTo(empty, fmt.Sprintf(folderEnd, false))
}

func (s *folderStream) add(children []tree.Child) error {
	for _, child := range children {
		entry := api.TreeEntry{Type: api.EntryFolder}
		if !child.Folder {
			entry = api.TreeEntry{Type: api.EntryFile, Blob: s.spread.Blob(child.Blob).String()}
		}
		entry.Name, entry.NameBase64 = api.EncodePath(string(child.Name))
		s.b = appendIf(s.b, s.entries > 0, ",")
		s.entries++
		if err := s.encodeUpTo(entry, "\n"); err != nil {
			return err
		}
		s.writeIfFull()
	}
	return s.err
}

// encodeUpTo adds a value's JSON, less its ending.
func (s *folderStream) encodeUpTo(v any, ending string) error {
	text := bytes.NewBuffer(s.b)
	err := api.Encode(text, v)
	s.b = bytes.TrimSuffix(text.Bytes(), []byte(ending))
	return err
}

// isFull ends a tool call's list sooner, since that is held whole, to show 60 kB.
func (s *folderStream) isFull() bool {
	return s.entries == limits.FolderEntries || s.c.outer != nil && s.Size() >= 2*toolPageBytes
}

func (s *folderStream) end(truncated bool) error {
	s.b = fmt.Appendf(s.b, folderEnd, truncated)
	return s.writeRest()
}
