package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Server is a search engine to time.
type Server struct {
	Name, URL, Token string
	// Processes are those whose CPU time counts.
	Processes []local.Process
	Protocol  Protocol
}

// Protocol is how to ask an engine for a first page or an export, and how to judge its answer.
type Protocol interface {
	// ask reads an answer without decoding it, which would take more CPU than the search. A refusal is an *api.Error.
	ask(ctx context.Context, l *link, q queries.Query, export bool, answer *bytes.Buffer) error
	// stable returns the part of an answer that says what was found, without
	// timings, so that an answer seen before needn't be kept again.
	stable(answer []byte) []byte
	// check judges an answer by the truth, or by itself if that is nil.
	check(truth *Truth, q queries.Query, export bool, answer []byte) error
}

// link is one client's own connections to a server, each made when first used.
type link struct {
	server *Server
	http   *http.Client
	grpc   *grpc.ClientConn
}

func (s *Server) connect() (*link, error) {
	const maxMessage = 1 << 30 // Zoekt sends all of a file's lines in one.
	conn, err := grpc.NewClient(strings.TrimPrefix(s.URL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessage)))
	return &link{s, &http.Client{Transport: &http.Transport{DisableCompression: true}}, conn}, err
}

func (l *link) close() {
	l.http.CloseIdleConnections()
	l.grpc.Close()
}

func (l *link) post(ctx context.Context, path string, request any, answer *bytes.Buffer) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, l.server.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	if l.server.Token != "" {
		req.Header.Set("Authorization", "Bearer "+l.server.Token)
	}
	resp, err := l.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if _, err := answer.ReadFrom(resp.Body); err != nil || resp.StatusCode == http.StatusOK {
		return err
	}
	var refusal api.ErrorResponse
	if json.Unmarshal(answer.Bytes(), &refusal) == nil && refusal.Error != nil {
		return refusal.Error
	}
	return fmt.Errorf("%s: %.300q", resp.Status, answer)
}
