// Package origins has the rules on where a repository's code comes from. It owns no table, since an origin is part of
// its repository's row.
//
// A push from another source is refused unless it takes the repository over, a repository's refs never outlast its source
// by accident, and a token that can only push never writes what a sync trusts.
package origins

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// View judges commands by the repositories of one epoch.
type View struct {
	meta  *wire.Meta
	repos *repos.View
}

// NewView returns a View of the repositories at the position meta.
func NewView(meta *wire.Meta, repos *repos.View) View { return View{meta: meta, repos: repos} }
