package state

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// maxScopedOwner bounds the rows read to narrow an org: search. A larger
	// owner's files reach most shards anyway.
	maxScopedOwner = 32
	// longLists is the size from which a caller's lists cost a relay more to send than to name.
	longLists = 1024
)

// scope is a search's caller and epochs, and what its names mean.
type scope struct {
	*View
	query           *query.Query // nil if there is none
	names           []uint32
	reader          access.Reader
	content, access uint64
}

// snapshot returns the epoch that a request asks for, or the visible one for 0.
func (v *View) snapshot(epoch uint64) (uint64, error) {
	if epoch == 0 {
		return v.meta.Visible, nil
	}
	if epoch < v.meta.SnapshotHorizon || epoch > v.meta.Visible {
		return 0, api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "that snapshot is no longer kept")
	}
	return epoch, nil
}

// Begin fixes a search's epochs, rights and scope. q is req.Query parsed, or nil if that is empty.
func (v *View) Begin(req *wire.BeginRequest, q *query.Query, at time.Time) (*wire.BeginResponse, error) {
	who, err := v.authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	s := &scope{View: v, query: q, access: v.meta.Visible}
	if s.content, err = v.snapshot(req.Snapshot); err != nil {
		return nil, err
	}
	view := &wire.View{Query: req.Query, ContentEpoch: s.content, AccessEpoch: s.access, User: xxhash.Sum64String(who.user)}
	resp := &wire.BeginResponse{Cluster: v.meta.Cluster, View: view, User: who.user, Head: v.meta.Epoch, Leader: v.meta.Leader}
	resp.Changed, resp.ListsChanges = v.changedAfter(req.Known)
	if q == nil {
		return resp, nil
	}
	s.reader = v.reader(who, s.access)
	view.Reader = encodeCaller(s.reader)
	if s.content != s.access {
		view.Ranker = encodeCaller(v.reader(who, s.content))
	}
	resp.Named = s.resolve()
	view.Names = s.names
	if shards := s.shards(q.Root); shards != nil {
		resp.Scoped, resp.Shards = true, shards.ToArray()
	}
	resp.Lag = s.lag(at)
	return resp, nil
}

func encodeCaller(r access.Reader) *wire.Caller {
	c := &wire.Caller{Admin: r.Admin, Lists: wire.EncodeBitmap(r.Lists)}
	if len(c.Lists) >= longLists {
		sum := sha256.Sum256(c.Lists)
		c.ListsHash = sum[:]
	}
	return c
}

// resolve looks names up at the content epoch, so that they mean the same on
// every page, and returns the readable repositories among them.
func (s *scope) resolve() (named []*wire.RepoName) {
	s.names = make([]uint32, len(s.query.Terms))
	for i, term := range s.query.Terms {
		switch term.Kind {
		case query.Org:
			s.names[i] = s.ownerID(term.Name)
		case query.Repo:
			s.names[i] = s.repoID(term.Name, s.content)
			if repo := s.describe(s.names[i]); repo != nil {
				named = append(named, repo)
			}
		}
	}
	return named
}

// describe returns a repository's name and commit, or nil if the caller can't read it.
func (s *scope) describe(id uint32) *wire.RepoName {
	k := repoKey(id)
	stamped, _ := s.bytes(k)
	current := s.decodeRepo(s.version(k, stamped, s.access))
	if current == nil || !s.reader.CanRead(access.Word(current.Word)) {
		return nil
	}
	name := &wire.RepoName{Id: id, Name: current.Name, Commit: current.Indexed.GetId(), Word: current.Word}
	if written := binary.BigEndian.Uint64(stamped); written <= s.content {
		name.Since = written
	} else if s.content != s.access {
		name.Commit = s.decodeRepo(s.version(k, stamped, s.content)).GetIndexed().GetId()
	}
	return name
}

// shards returns a superset of the shards on which e can hold, or nil for all.
func (s *scope) shards(e *query.Expr) *roaring.Bitmap {
	switch e.Op {
	case query.And:
		var common *roaring.Bitmap
		for _, kid := range e.Kids {
			if shards := s.shards(kid); common == nil {
				common = shards
			} else if shards != nil {
				common.And(shards)
			}
		}
		return common
	case query.Or:
		all := roaring.New()
		for _, kid := range e.Kids {
			shards := s.shards(kid)
			if shards == nil {
				return nil
			}
			all.Or(shards)
		}
		return all
	case query.Leaf:
		switch term := s.query.Terms[e.Term]; term.Kind {
		case query.Repo:
			return s.repoShards(s.names[e.Term])
		case query.Org:
			return s.ownerShards(term.Name)
		}
	}
	return nil
}

func (s *scope) repoShards(id uint32) *roaring.Bitmap {
	if !s.reader.CanRead(s.table.Word(id, s.access)) {
		return roaring.New()
	}
	return decodeShards(s.Repo(id, s.content).GetShards())
}

func (s *scope) ownerShards(owner string) *roaring.Bitmap {
	var ids []uint32
	prefix := in(tableName).raw([]byte(owner + "/"))
	for k, stamped := range s.between(prefix, prefix.end()) {
		if ids = append(ids, readID(s.version(k, stamped, s.content))); len(ids) > maxScopedOwner {
			return nil
		}
	}
	all := roaring.New()
	for _, id := range ids {
		all.Or(s.repoShards(id))
	}
	return all
}

// Describe names the repositories of a search's results that the caller may read.
func (v *View) Describe(req *wire.DescribeRequest) (*wire.DescribeResponse, error) {
	if _, err := v.snapshot(req.ContentEpoch); err != nil {
		return nil, err
	}
	s := &scope{View: v, content: req.ContentEpoch, access: req.AccessEpoch, reader: v.reader(caller{req.Admin, req.User}, req.AccessEpoch)}
	resp := &wire.DescribeResponse{Head: v.meta.Epoch, Leader: v.meta.Leader}
	for _, id := range req.Repos {
		if repo := s.describe(id); repo != nil {
			resp.Repos = append(resp.Repos, repo)
		}
	}
	return resp, nil
}
