package gitpush

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"

	"github.com/spur-search/spur/internal/store/durable"
)

// The server knows a source by the folder to which its path led. So once a link is pointed elsewhere, only the follower can
// tell which repository was that path's. It keeps that in FollowConfig.LinksFile, as a place for each path through a link.

// recallLinks reads what an earlier run has saved.
func (f *follower) recallLinks() {
	text, err := os.ReadFile(f.LinksFile)
	if err == nil {
		err = json.Unmarshal(text, &f.links)
	}
	if err != nil && !isAbsent(err) {
		f.Log.Warn("can't read where links led in the last run", "error", err)
	}
}

// firstState is that of a source that this run hasn't seen yet.
func (f *follower) firstState(source *Source) *followed {
	state := &followed{source: source}
	if place := f.links[source.Path]; FolderOf(place) != FolderOf(source.Origin.Place) {
		state.linkedTo = place
	}
	return state
}

// saveLinks writes only after a change. If that fails, the next look tries again.
func (f *follower) saveLinks() {
	links := map[string]string{}
	for path, state := range f.known {
		if place := cmp.Or(state.linkedTo, state.source.Origin.Place); FolderOf(place) != path {
			links[path] = place
		}
	}
	if f.LinksFile == "" || maps.Equal(links, f.links) {
		return
	}
	text, err := json.Marshal(links)
	if err == nil && durable.WriteFile(f.LinksFile, text) == nil {
		f.links = links
	}
}

// noteAbandoned keeps Source.abandoned.
func (f *follower) noteAbandoned(reached map[string]bool) {
	for _, state := range f.known {
		state.source.abandoned = state.linkedTo
		if reached[state.linkedTo] {
			state.source.abandoned = ""
		}
	}
}
