package recovery

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A run prunes only once it has stored its mark. So the objects of runs that failed stay, and if they have filled the target, no later run could succeed.

// dropLeftovers follows a failure. It removes the objects that neither a mark's state nor h needs, and reports whether there were any.
// It spares those that the source still has, since another run may have pinned them.
func (c *copier) dropLeftovers(ctx context.Context, h *history, failure error) (freed bool) {
	if _, isDamage := errors.AsType[*damageError](failure); isDamage || c.Restore || c.moves || ctx.Err() != nil {
		return false
	}
	marks, err := c.listMarks(ctx, c.cluster)
	if err != nil || c.isOvertaken(marks, h) || c.checkNotRecovering(ctx) != nil {
		return false
	}
	before := c.removed.Load()
	err = c.removeDead(ctx, h, func(name string) bool {
		return mayNeed(marks, name) || strings.HasPrefix(kindOf(name), standInPrefix) || !errors.Is(archive.Find(ctx, c.From, name), objstore.ErrNotFound)
	})
	if err != nil {
		slog.Warn("can't remove what failed runs have left in the destination", "error", err)
	}
	return c.removed.Load() > before
}
