package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/store/tree"
)

func (b *browser) outline(c *call) error {
	v, _, err := b.locateText(c)
	if err != nil {
		return err
	}
	outline, err := b.cfg.Searcher.Outline(c.r.Context(), c.who.Credentials(), b.sourceFile(v))
	if err != nil {
		return v.explainMissingShard(err)
	}
	if c.outer != nil && outlineBytes(outline) > 2*toolPageBytes { // A tool call holds all of it, as it does a folder's list.
		return api.Errorf(api.CodeTooLarge, "Search it with symbol: and path:.", "%.200q has too many definitions to list", v.path)
	}
	c.trail.found(len(outline.Symbols))
	return c.answer(outline)
}

// outlineBytes is about the size of an outline's JSON.
func outlineBytes(outline *api.Outline) (size int) {
	const fields = len(`{"name":"","kind":"function","parent":"","line":1000,"end_line":1000},`)
	for _, symbol := range outline.Symbols {
		size += fields + len(symbol.Name) + len(symbol.Parent)
	}
	return size
}

func (b *browser) definitions(c *call) error {
	v, _, err := b.locateText(c)
	if err != nil {
		return err
	}
	p := c.params()
	click := api.Click{Line: p.number("line"), Offset: p.number("offset"), Name: p.Get("name"), TimeoutMS: p.number("timeout_ms")}
	if err := cmp.Or(p.err, click.Normalize()); err != nil {
		return err
	}
	list, err := b.cfg.Searcher.Definitions(c.r.Context(), c.who.Credentials(), b.sourceFile(v), click)
	if err != nil {
		return v.explainMissingShard(err)
	}
	c.trail.Query = list.Name
	c.trail.found(len(list.Definitions))
	b.metrics.partial(list.PartialReasons)
	list.Stats.TookMS = milliseconds(time.Since(c.began))
	return c.answer(list)
}

func (b *browser) sourceFile(v *view) searcher.SourceFile {
	return searcher.SourceFile{
		Point: v.Point(), Repo: v.Repo.Name, Commit: v.Repo.Indexed.GetId(), Path: v.path, Blob: v.file.Blob, Attributes: v.file.Attributes,
		ID: v.Repo.Id, RepoID: cmp.Or(v.Parent, v.Repo).Id,
		InTree: func(ctx context.Context, read func(tree.Tree) error) error {
			if err := b.readTree(ctx, v, read); err != nil {
				return unreadableTree(err)
			}
			return nil
		},
	}
}
