package state

import (
	"bytes"
	"iter"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// ListReadable returns the next repositories that a caller can read. It touches the rows of no others.
func (v *View) ListReadable(req *wire.ListReadableRequest, at time.Time) (*wire.ListReadableResponse, error) {
	who, err := v.authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	s := v.newScope(who, v.meta.Visible, v.meta.Epoch)
	if from := v.meta.AudiencesFrom; !who.admin && (from == 0 || s.content < from) {
		return nil, api.Errorf(api.CodeUnavailable, "Try again in a few minutes.", "repositories are still being listed after an upgrade")
	}
	resp := &wire.ListReadableResponse{}
	var last key
	for k, id := range s.readableAfter(req.Owner, req.After) {
		repo := v.Repo(id, now)
		if repo == nil || !s.mayRead(id) {
			continue
		}
		if len(resp.Repos) >= int(min(req.Limit, maxListed)) {
			resp.Last = last
			break
		}
		repo.Indexed = nil
		if !s.withholds(id) {
			repo.Indexed = v.Repo(id, s.content).GetIndexed()
		}
		if v.Damaged(id, s.content) {
			resp.Damaged = append(resp.Damaged, id)
		}
		resp.Repos, last = append(resp.Repos, repo), bytes.Clone(k)
	}
	return resp, nil
}

// readableAfter yields the repositories that the caller could read at the content epoch, in the order of the keys that list them.
func (s *scope) readableAfter(owner string, after key) iter.Seq2[key, uint32] {
	return func(yield func(key, uint32) bool) {
		for from, to := range s.readableRanges(owner) {
			if bytes.Compare(to, after) <= 0 {
				continue
			}
			if bytes.Compare(from, after) <= 0 {
				from = after.raw([]byte{0})
			}
			for k, stamped := range s.between(from, to) {
				value := s.version(k, stamped, s.content)
				if len(value) == 0 {
					continue
				}
				if k[0] == tableAudience {
					value = k[len(audienceKey(0)):]
				}
				if !yield(k, readID(value)) {
					return
				}
			}
		}
	}
}

// readableRanges yields ranges of keys, in order: for the admin those of names, and for anyone
// else those of their reader lists and then of public repositories. An owner of "" is any.
func (s *scope) readableRanges(owner string) iter.Seq2[key, key] {
	return func(yield func(from, to key) bool) {
		under := func(prefix key) bool { return yield(prefix, prefix.end()) }
		ownerID := s.ownerID(owner)
		switch {
		case owner != "" && ownerID == 0:
			return
		case s.reader.Admin && owner == "":
			under(in(tableName))
			return
		case s.reader.Admin:
			under(in(tableName).raw([]byte(strings.ToLower(owner) + "/")))
			return
		}
		for lists := s.then.Lists.Iterator(); lists.HasNext(); {
			word := access.Private(lists.Next())
			if (owner == "" || s.table.Owner(word) == ownerID) && !under(audienceKey(word)) {
				return
			}
		}
		if owner == "" {
			yield(audienceKey(access.Public(0, 0)), in(tableAudience).end())
		} else {
			under(audienceKey(access.Public(ownerID, 0)))
		}
	}
}
