package pushtest

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// What Server.Files shows for files without content.
const (
	Symlink   = "(symlink)"
	Oversized = "(oversized)"
)

// Server is a model of the API for repositories and pushes.
type Server struct {
	Client *client.Client
	// BeforePush, if set, runs once each push has arrived, before it has any effect.
	BeforePush func()
	// Loses, if set, runs once a request has had its effect. If it reports true, the answer is a 503.
	Loses func(*http.Request) bool
	// PushOnly has it answer as to a token that can only push.
	PushOnly bool
	// MaxRefFiles, if set, bounds the files of one repository's refs.
	MaxRefFiles int

	t     testing.TB
	mu    sync.Mutex
	repos map[string]*repo
	// reports has the last report of each sync, by its source.
	reports map[string]api.SyncReport
	// syncs are by name.
	syncs map[string]api.Sync
	// former holds the names that repositories have lost.
	former []formerName
	// restores counts the backups that were put back. Each makes the epoch jump.
	restores int64
	// versions counts the changes of settings.
	versions int
}

type formerName struct {
	api.FormerName
	id string
}

type repo struct {
	api.Repo
	// id stays through renames.
	id         string
	files      Files
	attributes map[string]api.Attributes
	// refs is by whole name. A change replaces the map, as it does files.
	refs map[string]*repo
}

// NewServer starts a server that ends with the test.
func NewServer(t testing.TB) *Server {
	s := &Server{t: t, repos: map[string]*repo{}, reports: map[string]api.SyncReport{}, syncs: map[string]api.Sync{}}
	mux := http.NewServeMux()
	mux.Handle("/api/v1/repos/{name...}", s.handle(s.settings))
	mux.Handle("GET /api/v1/repos", s.handle(s.list))
	mux.Handle("GET /api/v1/refs", s.handle(s.listRefs))
	mux.Handle("GET /api/v1/former-names", s.handle(s.formerNames))
	mux.Handle("PUT /api/v1/syncs/{name}", s.handle(s.reportSync))
	mux.Handle("PUT /api/v1/waits/{name...}", s.handle(s.setWait))
	mux.Handle("GET /api/v1/syncs", s.handle(s.listSyncs))
	cluster := rand.Text()
	mux.Handle("POST /api/v1/search", s.handle(func(*http.Request, *json.Decoder) (any, *api.Error) {
		return api.SearchResponse{Snapshot: fmt.Sprintf("%s-%d-0", cluster, 1+s.restores*wire.GenerationGap)}, nil
	}))
	mux.HandleFunc("POST /api/v1/export", s.exportPaths)
	mux.Handle("GET /api/v1/session", s.handle(s.session))
	mux.Handle("POST /api/v1/blobs/missing", s.handle(s.missing))
	mux.HandleFunc("POST /api/v1/push", func(w http.ResponseWriter, r *http.Request) {
		if s.BeforePush != nil {
			// Until it has sent everything, the client reads the very files that BeforePush may change.
			body, err := io.ReadAll(r.Body)
			if err != nil {
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			s.BeforePush()
		}
		s.handle(s.push)(w, r)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var err error
	s.Client, err = client.New(client.Config{Server: server.URL})
	require.NoError(t, err)
	return s
}

// Files returns a repository's or a ref's files, or nil if there is no such repository.
func (s *Server) Files(name string) Files {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.find(name); r != nil {
		return maps.Clone(r.files)
	}
	return nil
}

// Repo returns a repository, which must exist.
func (s *Server) Repo(name string) api.Repo {
	s.mu.Lock()
	defer s.mu.Unlock()
	require.Contains(s.t, s.repos, name)
	return s.repos[name].shown()
}

// Patch changes settings, as the admin does.
func (s *Server) Patch(name string, patch api.RepoPatch) {
	require.NoError(s.t, s.Client.PatchRepo(s.t.Context(), name, patch))
}

// Share makes ann a repository's reader.
func (s *Server) Share(name string) { s.Patch(name, api.RepoPatch{Readers: &[]string{"user:ann"}}) }

// BeforeNextPush calls interfere just before the next push has its effect.
func (s *Server) BeforeNextPush(interfere func()) {
	var done atomic.Bool
	s.BeforePush = func() {
		if !done.Swap(true) {
			interfere()
		}
	}
}

// LoseNext loses the answer to the next request of a method and path, such as "POST /api/v1/push", and first calls meanwhile.
func (s *Server) LoseNext(route string, meanwhile func()) {
	var done atomic.Bool
	s.Loses = func(r *http.Request) bool {
		if r.Method+" "+r.URL.Path != route || done.Swap(true) {
			return false
		}
		meanwhile()
		return true
	}
}

// Backup returns a function that puts every repository back as it is now.
func (s *Server) Backup() (restore func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved, former := copyRepos(s.repos), slices.Clone(s.former)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.repos, s.former = copyRepos(saved), slices.Clone(former)
		s.restores++
	}
}

// copyRepos shares the maps of files, which a push replaces and never changes.
func copyRepos(repos map[string]*repo) map[string]*repo {
	copies := map[string]*repo{}
	for name, r := range repos {
		copied := *r
		copied.Readers = slices.Clone(r.Readers)
		copies[name] = &copied
	}
	return copies
}

// Damage makes a repository lose its files, until a full push.
func (s *Server) Damage(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := s.find(name)
	damaged.Damaged, damaged.files = true, Files{}
}

// Unindex leaves a repository as it is before its first push is searchable.
func (s *Server) Unindex(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.repos[name].IndexedCommit = ""
}

// Attributes returns those of a repository's files that have any.
func (s *Server) Attributes(name string) map[string]api.Attributes {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.find(name).attributes)
}

func (s *Server) handle(serve func(*http.Request, *json.Decoder) (any, *api.Error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		answer, refusal := serve(r, json.NewDecoder(r.Body))
		s.mu.Unlock()
		_, _ = io.Copy(io.Discard, r.Body)
		if s.Loses != nil && s.Loses(r) {
			refusal = &api.Error{Code: api.CodeUnavailable, Message: "lost"}
		}
		if refusal != nil {
			w.WriteHeader(refusal.Status())
			answer = api.ErrorResponse{Error: refusal}
		}
		_ = api.Encode(w, answer)
	}
}

var (
	errInvalid  = &api.Error{Code: api.CodeInvalidRequest, Message: "invalid request"}
	errNotFound = &api.Error{Code: api.CodeNotFound, Message: "no such repository"}
)

func (s *Server) settings(r *http.Request, body *json.Decoder) (any, *api.Error) {
	name := r.PathValue("name")
	if parent, ref := api.SplitLongName(name); ref != "" && r.Method == http.MethodDelete {
		return s.deleteRef(parent, ref)
	}
	current := s.repos[name]
	version := strings.Trim(r.Header.Get("If-Match"), `"`)
	if current != nil && (r.Header.Get("If-None-Match") == "*" || (version != "" && version != current.Version)) {
		return nil, &api.Error{Code: api.CodeChanged, Message: "changed"}
	}
	if r.Method == http.MethodPut {
		current = cmp.Or(current, s.newRepo(name))
		current.Public, current.Readers, s.repos[name] = false, nil, current
	}
	before := cmp.Or(current, &repo{}).Source
	switch {
	case current == nil:
		return nil, errNotFound
	case r.Method == http.MethodGet:
	case r.Method == http.MethodDelete:
		if r.FormValue("forget") == "" {
			s.keepFormerName(name, current, true)
		}
		delete(s.repos, name)
		return api.Deletion{Deleted: name}, nil
	case current.change(body, version != "") != nil:
		return nil, errInvalid
	default:
		current.Version = s.nextVersion()
		if s.PushOnly && before != "" && current.Source != before {
			current.WebURL = ""
		}
		if current.Name != name {
			s.keepFormerName(name, current, false)
		}
		delete(s.repos, name)
		s.repos[current.Name] = current
	}
	shown := current.shown()
	if s.PushOnly {
		shown.Readers = nil
	}
	return shown, nil
}

// change applies the settings that a body has.
func (r *repo) change(body *json.Decoder, isConditional bool) error {
	given := struct {
		*api.Repo
		Source *string          `json:"source"`
		Origin *api.Origin      `json:"origin"`
		Check  *api.SourceCheck `json:"check"`
		api.RefFate
	}{Repo: &r.Repo}
	was := r.shown()
	err, before := body.Decode(&given), r.Origin
	switch {
	case isConditional && r.Public && !was.Public && was.CloneOrigin.Closed && given.Check == nil:
		r.Public = false
		return errInvalid
	case given.Origin != nil && r.Source != "" && !given.Origin.IsSame(r.Origin) && len(r.refs) > 0 && !given.KeepRefs:
		return errInvalid
	case given.Origin != nil:
		r.Source, r.Origin = given.Origin.Place, *given.Origin
	case given.Source != nil && *given.Source != r.Source:
		r.Source, r.Origin = *given.Source, api.Origin{Place: *given.Source}
	}
	r.SourceConfirmed = r.SourceConfirmed && r.Origin.IsSame(before)
	r.weigh(was, cmp.Or(given.Check, &api.SourceCheck{}))
	return err
}

func (s *Server) keepFormerName(name string, r *repo, deleted bool) {
	if r.Source != "" {
		s.former = append(s.former, formerName{api.FormerName{Name: name, Source: r.Source, Origin: r.Origin, Commit: r.AcknowledgedCommit, Deleted: deleted}, r.id})
	}
}

func (s *Server) formerNames(r *http.Request, _ *json.Decoder) (any, *api.Error) {
	var list api.FormerNameList
	for _, former := range s.former {
		for _, current := range s.repos {
			if current.id == former.id {
				former.CurrentName = current.Name
			}
		}
		if (former.Deleted || former.CurrentName != "") && cmp.Or(r.FormValue("name"), former.Name) == former.Name {
			list.Names = append(list.Names, former.FormerName)
		}
	}
	return list, nil
}

// exportPaths knows only the query repo:NAME.
func (s *Server) exportPaths(w http.ResponseWriter, r *http.Request) {
	var req api.ExportRequest
	_ = json.NewDecoder(r.Body).Decode(&req)
	name := strings.TrimPrefix(req.Query, "repo:")
	for path, content := range s.Files(name) {
		_ = api.Encode(w, api.ExportFile{Repo: name, Commit: s.Repo(name).IndexedCommit, Path: path, Blob: idOf(content)})
	}
	_ = api.Encode(w, api.ExportDone{Done: true})
}

func (s *Server) session(*http.Request, *json.Decoder) (any, *api.Error) {
	return api.Session{Admin: !s.PushOnly}, nil
}

func (s *Server) list(*http.Request, *json.Decoder) (any, *api.Error) {
	if s.PushOnly {
		return nil, &api.Error{Code: api.CodeForbidden, Message: "it can only push"}
	}
	var list api.RepoList
	for _, name := range slices.Sorted(maps.Keys(s.repos)) {
		list.Repos = append(list.Repos, s.repos[name].shown())
	}
	return list, nil
}

func (s *Server) newRepo(name string) *repo {
	return &repo{Repo: api.Repo{Name: name, Version: s.nextVersion()}, id: rand.Text(), files: Files{}, attributes: map[string]api.Attributes{}}
}

func (s *Server) nextVersion() string {
	s.versions++
	return strconv.Itoa(s.versions)
}

// blobs returns every content that some repository holds, by id.
func (s *Server) blobs() map[string]string {
	all := map[string]string{}
	for _, r := range s.repos {
		for _, holder := range slices.AppendSeq([]*repo{r}, maps.Values(r.refs)) {
			for _, content := range holder.files {
				all[idOf(content)] = content
			}
		}
	}
	return all
}

func idOf(content string) string {
	id, _ := blob.Hash([]byte(content))
	return id.String()
}

func (s *Server) missing(_ *http.Request, body *json.Decoder) (any, *api.Error) {
	var list api.BlobList
	if body.Decode(&list) != nil {
		return nil, errInvalid
	}
	held := s.blobs()
	list.Blobs = slices.DeleteFunc(list.Blobs, func(id string) bool {
		_, ok := held[id]
		return ok
	})
	return list, nil
}

func (s *Server) push(_ *http.Request, body *json.Decoder) (any, *api.Error) {
	var header api.PushHeader
	if body.Decode(&header) != nil {
		return nil, errInvalid
	}
	if parent, ref := api.SplitLongName(header.Repo); ref != "" {
		return s.pushRef(s.repos[parent], ref, header, body)
	}
	next := *cmp.Or(s.repos[header.Repo], s.newRepo(header.Repo))
	if s.repos[header.Repo] == nil && header.Settings != nil {
		next.Public, next.Readers = header.Settings.Public, header.Settings.Readers
		next.CloneOrigin.Unasked = next.Public
	}
	if refusal := next.takeEvidence(&next, header); refusal != nil {
		return nil, refusal
	}
	if next.Source == "" || header.TakeOver {
		next.SourceConfirmed = header.Origin != nil && !s.PushOnly
	}
	if origin := header.Origin; origin != nil && origin.Place != "" && *origin != next.Origin {
		if next.Source != "" && !header.TakeOver {
			return nil, &api.Error{Code: api.CodeOtherSource, Message: "other source"}
		}
		if next.Source != "" && next.Source != origin.Place {
			next.WebURL, next.Branch = "", ""
			header.DropRefs = !header.KeepRefs
		}
		next.Source, next.Origin = origin.Place, *origin
	}
	if header.DropRefs {
		next.refs = nil
	}
	if refusal := s.commit(&next, header, body); refusal != nil {
		return nil, refusal
	}
	next.setWait("")
	s.repos[header.Repo] = &next
	return api.PushResponse{Repo: header.Repo, Commit: header.Commit, Searchable: true}, nil
}

// commit applies a push to a copy of a repository or a ref.
func (s *Server) commit(next *repo, header api.PushHeader, body *json.Decoder) *api.Error {
	if header.Base != nil && *header.Base != next.AcknowledgedCommit {
		return &api.Error{Code: api.CodeBaseMismatch, Message: "wrong base"}
	}
	next.files, next.attributes = maps.Clone(next.files), maps.Clone(next.attributes)
	if header.Full {
		clear(next.files)
		clear(next.attributes)
		next.Damaged = false
	}
	held := s.blobs()
	for range header.Files {
		var line api.PushLine
		if body.Decode(&line) != nil {
			return errInvalid
		}
		if line.Content == nil && line.ContentBase64 == nil && line.Blob == "" && !line.Delete && !line.Symlink && !line.Oversized && !line.Date.IsZero() {
			continue // It keeps no dates.
		}
		if refusal := apply(line, next.files, held); refusal != nil {
			return refusal
		}
		delete(next.attributes, line.Path)
		if line.Attributes != (api.Attributes{}) {
			next.attributes[line.Path] = line.Attributes
		}
	}
	if _, err := body.Token(); err != io.EOF { //nolint:errorlint // Only a clean end will do.
		return errInvalid
	}
	next.AcknowledgedCommit, next.IndexedCommit = header.Commit, header.Commit
	next.Branch = cmp.Or(header.Branch, next.Branch)
	return nil
}

func apply(line api.PushLine, files Files, held map[string]string) *api.Error {
	path := api.DecodePath(line.Path, line.PathBase64)
	content, isHeld := held[line.Blob]
	switch {
	case line.Delete:
		delete(files, path)
		return nil
	case line.Symlink:
		content = Symlink
	case line.Oversized:
		content = Oversized
	case line.Content != nil:
		content = *line.Content
	case line.ContentBase64 != nil:
		content = string(line.ContentBase64)
	case !isHeld:
		return &api.Error{Code: api.CodeMissingBlobs, Message: "missing blobs", Blobs: []string{line.Blob}}
	}
	files[path], held[idOf(content)] = content, content
	return nil
}
