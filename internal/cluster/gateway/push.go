package gateway

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/ingest"
)

// pushOwners returns those that a caller of a route for pushers is held to. The admin is held to none.
func (c *call) pushOwners() ingest.Owners { return c.who.PushOwners }

func (s *Server) push(c *call) error {
	p := c.params()
	wait := p.flag("wait")
	if p.err != nil {
		return p.err
	}
	sender := ingest.Sender{Owners: c.pushOwners(), TokenHash: c.who.Credentials().TokenHash, Confirm: func() error { return s.auth.ConfirmAdmin(c.who) }}
	answer, err := s.cfg.Ingester.Push(c.r.Context(), sender, &awaited{call: c}, c.r.Header.Get("Content-Encoding"), wait)
	if err != nil {
		return err
	}
	return c.answer(answer)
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
