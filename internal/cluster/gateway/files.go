package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// viewTimeout is enough to read a cold tree.
	viewTimeout = 20 * time.Second
	// maxRepairWait is how long a view waits for a bad tree to be rebuilt.
	maxRepairWait = 3 * time.Second
	// viewMemory holds a part of a tree, and a part of a folder's list.
	viewMemory = 1 << 20
)

// view is a path in a readable repository, at its indexed commit at one snapshot.
type view struct {
	*wire.GetRepoResponse
	tree tree.Tree
	path string
	// file is set once findFile has found it.
	file tree.Entry
	// length is that of the text to send, if it has been measured.
	length int
}

// browser shows a reader the repositories that they may read, and the refs, folders, files and definitions in those.
type browser struct {
	cfg     *Config
	auth    *auth.Resolver
	metrics *metrics
}

// admitView waits for the caller's turn to read a tree. The request is charged at once, so that
// waiting for the catalog or the store holds none of the cores.
func (b *browser) admitView(c *call) (*admit.Ticket, error) {
	queueCtx, cancel := context.WithTimeout(c.r.Context(), viewTimeout)
	defer cancel()
	ticket, err := b.cfg.Queue.Enter(queueCtx, c.account, admit.Need{Work: cost.Request, Memory: viewMemory})
	if err != nil {
		return nil, err
	}
	ticket.Settle(cost.Request)
	return ticket, nil
}

func (b *browser) openView(c *call) (*view, error) {
	p := c.params()
	exact, err := base64.StdEncoding.DecodeString(p.Get("path_base64"))
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "Copy it from a result, and percent-encode it.", "path_base64 isn't base64")
	}
	path := api.DecodePath(p.Get("path"), exact)
	c.trail.Repo, c.trail.Path = p.Get("repo"), path
	orLatest := p.flag("or_latest")
	found, err := b.readRepo(c, p.Get("repo"), p)
	if orLatest && (api.HasCode(err, api.CodeSnapshotExpired) || awaitsIndexing(found)) {
		p.Del("snapshot")
		found, err = b.readRepo(c, p.Get("repo"), p)
	}
	if err != nil {
		return nil, err
	}
	if found.Damaged {
		return nil, api.Errorf(api.CodeUnavailable, "Read it on the code host. A full push brings it back.", "%s is damaged: it has lost data, and is withheld", found.Repo.Name)
	}
	if awaitsIndexing(found) {
		return nil, errNotIndexed(found, p.Get("snapshot"))
	}
	return &view{GetRepoResponse: found, tree: b.cfg.Trees.Open(found.Repo.Indexed.GetTree()), path: path}, nil
}

// awaitsIndexing reports whether a repository has a commit, but none that the caller sees at the snapshot. It mustn't pass for empty.
func awaitsIndexing(found *wire.GetRepoResponse) bool {
	return found.GetRepo().GetAcknowledged() != nil && found.Repo.Indexed == nil
}

func errNotIndexed(found *wire.GetRepoResponse, snapshot string) error {
	const askAnew = "Ask again without the snapshot."
	name := found.Repo.Name
	var refusal *api.Error
	switch {
	case snapshot == "" && found.HeldBack:
		refusal = api.Errorf(api.CodeUnavailable, "Try again shortly.", "%s isn't indexed for its new readers yet", name)
	case snapshot == "":
		refusal = api.Errorf(api.CodeUnavailable, "Try again shortly.", "%s isn't indexed yet: its first push is on the way", name)
	case found.HeldBack:
		refusal = api.Errorf(api.CodeUnavailable, askAnew, "%s wasn't indexed for its new readers yet at that snapshot", name)
	default:
		return api.Errorf(api.CodeNotFound, askAnew, "%s wasn't indexed yet at that snapshot", name)
	}
	refusal.NotIndexed = true
	return refusal
}

func (v *view) lacks(what string) error {
	return api.Errorf(api.CodeNotFound, "Check the path. To read a search's result, pass that search's snapshot.",
		"%s has no %s %.200q at its indexed commit", v.Repo.Name, what, v.path)
}

// readTree runs read on the view's tree. If that is damaged, it has it rebuilt and runs read again.
func (b *browser) readTree(ctx context.Context, v *view, read func(tree.Tree) error) error {
	err := read(v.tree)
	if !archive.IsObjectsFault(ctx, b.cfg.Store, v.StoreMarker, err) {
		return err
	}
	repair, cancel := context.WithTimeout(ctx, maxRepairWait)
	defer cancel()
	rebuilt, failure := b.cfg.Catalog.RepairTree(repair, &wire.RepairTreeRequest{Repo: v.Repo.Id})
	if failure != nil || rebuilt.Number != v.Repo.Indexed.GetNumber() {
		return err
	}
	return read(b.cfg.Trees.Open(rebuilt.Tree))
}

// unreadableTree keeps the cause for the log, and tells the caller only which part failed.
func unreadableTree(cause error) error {
	return fmt.Errorf("%w: %w", api.Errorf(api.CodeUnavailable, "Try again shortly. Searches don't need it.", "the object store can't be read"), cause)
}

// locateText finds the text that a request for a file names.
func (b *browser) locateText(c *call) (v *view, text searcher.Text, err error) {
	ticket, err := b.admitView(c)
	if err != nil {
		return nil, text, err
	}
	defer ticket.Leave()
	if v, err = b.openView(c); err != nil {
		return nil, text, err
	}
	if v.path == "" {
		return nil, text, api.Errorf(api.CodeInvalidRequest, "Give the file's path in the repository.", "no path is given")
	}
	p := c.params()
	text = searcher.Text{Point: v.Point()}
	text.StartLine, text.EndLine = p.number("start_line"), p.number("end_line")
	if err := cmp.Or(p.err, text.Check()); err != nil {
		return nil, text, err
	}
	text.Blob, err = b.findFile(c.r.Context(), v)
	if err == nil && p.Has("blob") && !strings.EqualFold(p.Get("blob"), text.Spread.Blob(text.Blob).String()) {
		err = api.Errorf(api.CodeSnapshotExpired, "Open the file again, to read it as it is now.", "%.200q has changed, and is no longer that blob", v.path)
	}
	return v, text, err
}

func (b *browser) file(c *call) error {
	v, text, err := b.locateText(c)
	if v != nil && (err == nil || api.HasCode(err, api.CodeTooLarge)) {
		v.nameCommit(c.w.Header())
	}
	if err != nil {
		return err
	}
	err = b.sendText(c, v, text)
	if errors.Is(err, errNeedsLength) {
		err = b.sendWithLength(c, v, text)
	}
	return v.explainMissingShard(err)
}

// errNeedsLength is for a long text over HTTP/1.0, which has no chunks. Under TLS, nginx takes even a reset for the end of an answer with no length.
var errNeedsLength = errors.New("the text must be measured first")

func (b *browser) sendWithLength(c *call, v *view, text searcher.Text) error {
	length := 0
	err := b.cfg.Searcher.ReadText(c.r.Context(), c.who.Credentials(), text, func(piece *wire.Found) error {
		length += len(piece.Text)
		return nil
	})
	if err != nil {
		return err
	}
	v.length = length
	return b.sendText(c, v, text)
}

func (b *browser) sendText(c *call, v *view, text searcher.Text) error {
	return b.cfg.Searcher.ReadText(c.r.Context(), c.who.Credentials(), text, func(piece *wire.Found) error {
		if piece.More && v.length == 0 && !c.r.ProtoAtLeast(1, 1) {
			return errNeedsLength
		}
		if c.written {
			if err := c.checkProof(); err != nil {
				return err
			}
			if err := b.cfg.Searcher.CheckStillReadable(c.r.Context(), c.who.Credentials(), text.Epoch, v.Repo.Id); err != nil {
				return err
			}
		}
		return v.sendPiece(c, piece)
	})
}

func (v *view) explainMissingShard(err error) error {
	if errors.Is(err, searcher.ErrShardMissing) {
		return api.Errorf(api.CodeUnavailable, "Try again shortly.", "the shard that holds %.200q is missing", v.path)
	}
	return err
}

// nameCommit says where the file is on the code host. A refusal to show it needs that most.
func (v *view) nameCommit(header http.Header) {
	header.Set("Spur-Commit", url.PathEscape(v.Repo.Indexed.GetId()))
	if v.Repo.WebUrl != "" {
		header.Set("Spur-Web-Url", v.Repo.WebUrl)
	}
}

// sendPiece writes the next piece of a file's text. A text of one piece goes with its length.
func (v *view) sendPiece(c *call, piece *wire.Found) error {
	const textType = "text/plain; charset=utf-8"
	if piece.Oversized { // The tree doesn't know of one that an earlier release let a push move by its id.
		return v.errOversized()
	}
	if piece.Binary {
		return api.Errorf(api.CodeInvalidRequest, readElsewhere, "%.200q is a binary file, and has no text", v.path)
	}
	if !c.written {
		header := c.w.Header()
		header.Set("Content-Type", textType)
		header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		header.Set("Spur-Snapshot", searcher.FormatSnapshot(v.Point()))
		header.Set("Spur-Blob", v.Point().Spread.Blob(blob.ID(piece.Blob)).String())
		if piece.Lossy {
			header.Set("Spur-Lossy", "true")
		}
		if !piece.More {
			return c.send(http.StatusOK, textType, piece.Text)
		}
		if v.length > 0 {
			header.Set("Content-Length", strconv.Itoa(v.length))
		}
	}
	_, err := c.Write(piece.Text)
	return err
}

const readElsewhere = "Read it on the code host. Spur finds it by path only."

func (v *view) errOversized() error {
	return api.Errorf(api.CodeTooLarge, readElsewhere, "%.200q is over %d MiB", v.path, blob.MaxSize>>20)
}

func (b *browser) findFile(ctx context.Context, v *view) (blob.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	var entry tree.Entry
	var ok bool
	err := b.readTree(ctx, v, func(t tree.Tree) (err error) {
		entry, ok, err = t.Get(ctx, []byte(v.path))
		return err
	})
	switch {
	case err != nil:
		return blob.ID{}, unreadableTree(err)
	case !ok:
		return blob.ID{}, v.lacks("file")
	case entry.Oversized:
		return blob.ID{}, v.errOversized()
	}
	v.file = entry
	return entry.Blob, nil
}
