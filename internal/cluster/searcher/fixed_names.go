package searcher

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// fixedNames gives each repository one name through all the searches of a click, whatever is renamed before or among them.
// A repository keeps the name under which it was first met, and the catalog is told which id that name stands for.
type fixedNames struct {
	// ids is wire.BeginRequest.RepoIds.
	ids  map[string]uint32
	byID map[uint32]string
}

func newFixedNames(clicked SourceFile) *fixedNames {
	repo, _ := api.SplitLongName(clicked.Repo)
	return &fixedNames{ids: map[string]uint32{strings.ToLower(repo): clicked.RepoID}, byID: map[uint32]string{clicked.ID: clicked.Repo}}
}

// apply replaces the catalog's names with the fixed ones, and fixes those that are new.
func (f *fixedNames) apply(described map[uint32]*wire.RepoName) error {
	for id, repo := range described {
		if name, isFixed := f.byID[id]; isFixed {
			described[id] = proto.CloneOf(repo) // Other requests share it.
			described[id].Name = name
			continue
		}
		key := strings.ToLower(repo.Name)
		if holder, isTaken := f.ids[key]; isTaken && holder != id {
			return api.Errorf(api.CodeUnavailable, "Try again.", "the name %s has just passed to another repository", repo.Name)
		}
		f.ids[key], f.byID[id] = id, repo.Name
	}
	return nil
}
