package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The calls that members make on each other's peer ports.
const (
	statePath    = "/spur/state"
	handOverPath = "/spur/hand-over"
	catchUpPath  = "/spur/catch-up"
	syncTimePath = "/spur/sync-time"
)

const (
	// callLimit allows for a few fsyncs on a slow disk.
	callLimit = 4 * time.Second
	// maxAnswer is far more than any state or error takes.
	maxAnswer = 4096
)

// call asks another member, and decodes its answer into result unless that is nil. arguments may be nil too.
func (m *member) call(ctx context.Context, name, path string, arguments url.Values, result any) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	query := url.Values{"for": {m.Name}}
	maps.Copy(query, arguments)
	target := url.URL{Scheme: "https", Host: m.Members[name], Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := m.peers.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", name, strings.TrimSpace(string(body)))
	case result != nil:
		return json.Unmarshal(body, result)
	}
	return nil
}

func (m *member) peerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(statePath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(m.state()) // The caller asks again.
	})
	mux.Handle(handOverPath, m.onceRunning(func(server *running, _ http.ResponseWriter, r *http.Request) error {
		return server.handOver(r.Context(), m.Members[r.FormValue("for")], m.Members[r.FormValue("to")])
	}))
	mux.Handle(catchUpPath, m.onceRunning(func(server *running, _ http.ResponseWriter, r *http.Request) error {
		if err := server.writeNothing(r.Context()); err != nil {
			return err
		}
		return m.outgrowOldAddresses(r.Context(), server)
	}))
	mux.Handle(syncTimePath, m.onceRunning(func(_ *running, w http.ResponseWriter, _ *http.Request) error {
		took, err := m.timeSync()
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(took)
	}))
	mux.Handle("/", m.onceRunning(func(server *running, w http.ResponseWriter, r *http.Request) error {
		server.raft.ServeHTTP(w, r)
		return nil
	}))
	return mux
}

func (m *member) onceRunning(handle func(*running, http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		server := m.running.Load()
		if server == nil {
			// Raft's transport takes this for a peer that isn't up yet.
			http.NotFound(w, r)
		} else if err := handle(server, w, r); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// writeNothing returns once this member has applied a new write, and so all before it.
// A deletion goes through Raft even if it deletes nothing, and a full quota doesn't refuse it.
func (r *running) writeNothing(ctx context.Context) error {
	_, err := r.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("/spur/rejoined")})
	return err
}

// handOver makes the member at successor the leader. A leader never lowers its record of what the one at waiting holds, and a
// follower that holds less panics. A new leader has no such record.
func (r *running) handOver(ctx context.Context, waiting, successor string) error {
	if waiting == "" {
		return errors.New("the caller is no member of this etcd; give it the same members as the others")
	}
	if r.Leader() != r.MemberID() {
		return errors.New("no longer the leader")
	}
	if r.ClusterVersion() == nil {
		return errors.New("the cluster is still forming")
	}
	for _, other := range r.Cluster().Members() {
		address := strings.TrimPrefix(other.PeerURLs[0], "https://")
		if other.ID != r.MemberID() && address != waiting && address == successor {
			return r.MoveLeader(ctx, uint64(r.MemberID()), uint64(other.ID))
		}
	}
	return errors.New("no member to hand over to")
}
