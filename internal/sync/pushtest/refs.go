package pushtest

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/spur-search/spur/api"
)

// Refs returns the commit of each of a repository's refs.
func (s *Server) Refs(name string) map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	commits := map[string]string{}
	for ref, held := range s.repos[name].refs {
		commits[ref] = held.AcknowledgedCommit
	}
	return commits
}

// find returns the repository or the ref of a name, or nil.
func (s *Server) find(name string) *repo {
	parent, ref := api.SplitLongName(name)
	if ref == "" || s.repos[parent] == nil {
		return s.repos[parent]
	}
	return s.repos[parent].refs[ref]
}

func (s *Server) listRefs(r *http.Request, _ *json.Decoder) (any, *api.Error) {
	parent := s.repos[r.FormValue("repo")]
	if parent == nil {
		return nil, errNotFound
	}
	list := api.RefList{Branch: parent.Branch}
	for _, ref := range slices.Sorted(maps.Keys(parent.refs)) {
		held := parent.refs[ref]
		list.Refs = append(list.Refs, api.Ref{
			Name: api.LongName(parent.Name, ref), Ref: ref, Damaged: held.Damaged, Standing: held.Standing,
			AcknowledgedCommit: held.AcknowledgedCommit, IndexedCommit: held.IndexedCommit,
		})
	}
	return list, nil
}

func (s *Server) deleteRef(name, ref string) (any, *api.Error) {
	parent := s.repos[name]
	if parent == nil || parent.refs[ref] == nil {
		return nil, errNotFound
	}
	parent.refs = maps.Clone(parent.refs)
	delete(parent.refs, ref)
	return api.Deletion{Deleted: api.LongName(name, ref)}, nil
}

func (s *Server) pushRef(parent *repo, ref string, header api.PushHeader, body *json.Decoder) (any, *api.Error) {
	switch {
	case api.CheckRef(ref) != nil, header.TakeOver, header.Branch != "", header.Settings != nil:
		return nil, errInvalid
	case parent == nil:
		return nil, errNotFound
	case header.Origin != nil && *header.Origin != parent.Origin:
		return nil, &api.Error{Code: api.CodeOtherSource, Message: "other source"}
	}
	next := *cmp.Or(parent.refs[ref], s.newRepo(header.Repo))
	if refusal := parent.takeEvidence(&next, header); refusal != nil {
		return nil, refusal
	}
	if refusal := s.commit(&next, header, body); refusal != nil {
		return nil, refusal
	}
	refs, files := map[string]*repo{}, 0
	maps.Copy(refs, parent.refs)
	refs[ref] = &next
	for _, held := range refs {
		files += len(held.files)
	}
	if len(refs) > api.MaxRefs || (s.MaxRefFiles > 0 && files > s.MaxRefFiles) {
		return nil, &api.Error{Code: api.CodeTooLarge, Message: "too many"}
	}
	parent.refs = refs
	return api.PushResponse{Repo: header.Repo, Commit: header.Commit, Searchable: true}, nil
}

// FillRefs gives a repository that has no refs some empty tags, and returns what Refs would.
func (s *Server) FillRefs(name string, count int) map[string]string {
	s.mu.Lock()
	refs := map[string]*repo{}
	for i := range count {
		refs[api.TagPrefix+"filler"+strconv.Itoa(i)] = &repo{Repo: api.Repo{AcknowledgedCommit: "c", IndexedCommit: "c"}}
	}
	s.repos[name].refs = refs
	s.mu.Unlock()
	return s.Refs(name)
}
