package pushtest

import (
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/blob"
)

// What Server.Files shows for files without content.
const (
	Symlink   = "(symlink)"
	Oversized = "(oversized)"
)

// Server is a model of the API for repositories and pushes.
type Server struct {
	Client *client.Client
	// BeforePush, if set, runs before each push is read.
	BeforePush func()

	mu    sync.Mutex
	repos map[string]*repo
}

type repo struct {
	api.Repo
	files Files
}

// NewServer starts a server that ends with the test.
func NewServer(t testing.TB) *Server {
	s := &Server{repos: map[string]*repo{}}
	mux := http.NewServeMux()
	mux.Handle("/api/v1/repos/{name...}", s.handle(s.settings))
	mux.Handle("POST /api/v1/blobs/missing", s.handle(s.missing))
	mux.HandleFunc("POST /api/v1/push", func(w http.ResponseWriter, r *http.Request) {
		if s.BeforePush != nil {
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

// Files returns a repository's files, or nil if there is no such repository.
func (s *Server) Files(name string) Files {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.repos[name]; r != nil {
		return maps.Clone(r.files)
	}
	return nil
}

func (s *Server) handle(serve func(*http.Request, *json.Decoder) (any, *api.Error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		answer, refusal := serve(r, json.NewDecoder(r.Body))
		s.mu.Unlock()
		_, _ = io.Copy(io.Discard, r.Body)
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
	current := s.repos[name]
	if r.Method == http.MethodPut {
		current = cmp.Or(current, &repo{files: Files{}})
		current.Public, current.Readers, s.repos[name] = false, nil, current
	}
	switch {
	case current == nil:
		return nil, errNotFound
	case r.Method == http.MethodDelete:
		delete(s.repos, name)
	case r.Method != http.MethodGet && body.Decode(&current.Repo) != nil:
		return nil, errInvalid
	}
	return current.Repo, nil
}

// blobs returns every content that some repository holds, by id.
func (s *Server) blobs() map[string]string {
	all := map[string]string{}
	for _, r := range s.repos {
		for _, content := range r.files {
			all[idOf(content)] = content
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
	list.Blobs = slices.DeleteFunc(list.Blobs, func(id string) bool { _, ok := held[id]; return ok })
	return list, nil
}

func (s *Server) push(_ *http.Request, body *json.Decoder) (any, *api.Error) {
	var header api.PushHeader
	if body.Decode(&header) != nil {
		return nil, errInvalid
	}
	next := *cmp.Or(s.repos[header.Repo], &repo{files: Files{}})
	if header.Base != nil && *header.Base != next.AcknowledgedCommit {
		return nil, &api.Error{Code: api.CodeBaseMismatch, Message: "wrong base"}
	}
	if next.files = maps.Clone(next.files); header.Full {
		clear(next.files)
	}
	held := s.blobs()
	for range header.Files {
		var line api.PushLine
		if body.Decode(&line) != nil {
			return nil, errInvalid
		}
		if refusal := apply(line, next.files, held); refusal != nil {
			return nil, refusal
		}
	}
	if _, err := body.Token(); err != io.EOF { //nolint:errorlint // Only a clean end will do.
		return nil, errInvalid
	}
	next.AcknowledgedCommit, next.IndexedCommit = header.Commit, header.Commit
	s.repos[header.Repo] = &next
	return api.PushResponse{Repo: header.Repo, Commit: header.Commit, Searchable: true}, nil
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
