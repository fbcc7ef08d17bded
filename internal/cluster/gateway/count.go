package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
)

func (s *Server) count(c *call) error {
	req, err := countRequest(c)
	if err != nil {
		return err
	}
	c.trail.Query = req.Query
	counted, err := s.cfg.Searcher.Count(c.r.Context(), c.who.Credentials(), req)
	if err != nil {
		return err
	}
	c.trail.found(int(counted.Files))
	counted.Stats.TookMS = milliseconds(time.Since(c.began))
	return c.answer(counted)
}

func countRequest(c *call) (*api.CountRequest, error) {
	req := new(api.CountRequest)
	if c.r.Method == http.MethodPost {
		if err := c.decode(req); err != nil {
			return nil, err
		}
		return req, req.Normalize()
	}
	p := c.params()
	*req = api.CountRequest{Query: p.query(), Snapshot: p.Get("snapshot"), By: p.Get("by"), Limit: p.number("limit"), TimeoutMS: p.number("timeout_ms")}
	return req, cmp.Or(p.err, req.Normalize())
}
