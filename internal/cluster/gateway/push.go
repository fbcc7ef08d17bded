package gateway

import (
	"cmp"
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/wire"
)

// pushOwners returns those that a caller of a route for pushers is held to. The admin is held to none.
func (c *call) pushOwners() ingest.Owners { return c.who.PushOwners }

func (s *Server) push(c *call) error {
	p := c.params()
	wait := p.flag("wait")
	pass, err := c.pass()
	if err := cmp.Or(p.err, err); err != nil {
		return err
	}
	sender := ingest.Sender{
		Owners: c.pushOwners(), TokenHash: c.who.Credentials().TokenHash, Pass: pass,
		Confirm: func() error { return s.auth.ConfirmAdmin(c.who) }, Settings: c.firstSettings, OnHeader: c.noteTakeOver,
		OnLanded: func() { c.changed = true },
	}
	ctx, cancel := s.cfg.Catalog.UntilCutOff(c.r.Context())
	defer cancel()
	answer, err := s.cfg.Ingester.Push(ctx, sender, &awaited{call: c}, c.r.Header.Get("Content-Encoding"), wait)
	if cause := context.Cause(ctx); err != nil && !c.changed && api.HasCode(cause, api.CodeUnavailable) {
		err = cause // Each wait has its own word for being ended, and a 429 would keep the caller at this gateway.
	}
	if err != nil {
		c.noteFailedWrite(err)
		return err
	}
	return c.answer(answer)
}

// noteTakeOver gives a line in the audit log to a push that may hand a repository's readers to another source.
func (c *call) noteTakeOver(header *api.PushHeader) {
	if header.TakeOver {
		c.r.SetPathValue("name", header.Repo)
		c.trail.action = takeOver
	}
}

// firstSettings takes the settings of a push's header. The audit log then has the push as the PUT that it stands for.
func (c *call) firstSettings(header *api.PushHeader) (*wire.SetRepo, error) {
	given := header.Settings
	c.r.SetPathValue("name", header.Repo)
	c.trail.action = actions["PUT /api/v1/repos/{name...}"]
	if c.who.Role != auth.Admin {
		return nil, identity.ErrPushOnly()
	}
	set, err := encodeSettings(api.RepoPatch{
		Public: &given.Public, Readers: &given.Readers, Stars: &given.Stars, Fork: &given.Fork, Archived: &given.Archived, WebURL: given.WebURL,
		History: historyIfGiven(given.History),
	})
	if err != nil {
		return nil, err
	}
	c.trail.After = &audit.Access{Public: given.Public, Readers: auditedReaders(set.Readers.Principals), History: auditedHistory(set.GetHistory())}
	return set, nil
}

func (s *Server) missingBlobs(c *call) (err error) {
	var list api.BlobList
	if err := c.decode(&list); err != nil {
		return err
	}
	if len(list.Blobs) > api.MaxBlobList {
		return api.Errorf(api.CodeTooLarge, "Ask in several requests.", "a list may hold at most %d blobs", api.MaxBlobList)
	}
	ids := make([]blob.ID, len(list.Blobs))
	for i, text := range list.Blobs {
		if ids[i], err = blob.Parse(text); err != nil {
			return api.Errorf(api.CodeInvalidRequest, "Give git SHA-1 blob ids, as git hash-object prints them.", "%v", err)
		}
	}
	if list.Blobs, err = s.cfg.Ingester.Missing(c.r.Context(), c.pushOwners(), ids); err != nil {
		return err
	}
	return c.answer(list)
}
