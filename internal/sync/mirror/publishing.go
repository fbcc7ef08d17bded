package mirror

import (
	"context"

	"github.com/spur-search/spur/api"
)

// Under --public, a first push creates its repository as public. A webhook that calls it private meanwhile finds nothing
// to close. So it creates the repository itself, as private, and the server then refuses that push's settings.

// beginPublishing reports whether such a push may still begin. The caller must then call endPublishing.
func (r *record) beginPublishing(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.publishing = name
	return !r.state.Host.bars()
}

func (r *record) endPublishing() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.publishing = ""
}

// forestallPublishing follows the note of a webhook's word.
func (m *Mirror) forestallPublishing(ctx context.Context, r *record) {
	r.mu.Lock()
	name, isClosed := r.publishing, r.state.Host.bars()
	r.mu.Unlock()
	if name != "" && isClosed {
		_, _ = m.config.Client.CreateRepo(ctx, name, api.RepoSettings{}) // If the push has come first, it is closed as any other is.
	}
}
