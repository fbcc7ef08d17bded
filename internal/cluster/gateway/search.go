package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
)

func (s *Server) search(c *call) error {
	req, err := searchRequest(c)
	if err != nil {
		return err
	}
	c.trail.Query, c.trail.Results = req.Query, new(int64)
	out := &pageStream{newStream(c, jsonType)}
	defer out.close()
	page, err := s.cfg.Searcher.Search(c.r.Context(), c.who.Credentials(), req, out)
	if err != nil {
		return err
	}
	s.metrics.partial(page.PartialReasons)
	page.Stats.TookMS = milliseconds(time.Since(c.began))
	return out.end(page)
}

func searchRequest(c *call) (*api.SearchRequest, error) {
	req := new(api.SearchRequest)
	if c.r.Method == http.MethodPost {
		if err := c.decode(req); err != nil {
			return nil, err
		}
		return req, req.Normalize()
	}
	p := c.params()
	*req = api.SearchRequest{
		Query: p.query(), Cursor: p.Get("cursor"), Snapshot: p.Get("snapshot"), Limit: p.number("limit"), MaxLines: p.number("max_lines"),
		MaxLocations: p.number("max_locations"), Context: p.number("context"), TimeoutMS: p.number("timeout_ms"),
	}
	return req, cmp.Or(p.err, req.Normalize())
}

func (p *params) query() string { return cmp.Or(p.Get("q"), p.Get("query")) }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// export answers with an error's own status until its first line is out. After
// that the error is its last line, and the connection is broken off.
func (s *Server) export(c *call) error {
	s.exports.Add(1)
	defer s.exportEnded.Fire()
	defer s.exports.Add(-1)
	req, err := exportRequest(c)
	if err != nil {
		return err
	}
	c.trail.Query, c.trail.Results = req.Query, new(int64)
	out := &exportStream{stream: newStream(c, "application/x-ndjson")}
	defer out.close()
	if c.r.Method != http.MethodPost {
		out.disposition = `attachment; filename="spur-export.jsonl"`
	}
	done, err := s.cfg.Searcher.Export(c.r.Context(), c.who.Credentials(), req, out)
	if err == nil {
		s.metrics.partial(done.PartialReasons)
		err = out.end(done)
	}
	if err != nil && c.written {
		out.fail(c.refusalOf(err))
	}
	return err
}

func exportRequest(c *call) (req *api.ExportRequest, err error) {
	req = new(api.ExportRequest)
	if c.r.Method == http.MethodPost {
		err = c.decode(req)
	} else {
		p := c.params()
		*req = api.ExportRequest{Query: p.query(), Cursor: p.Get("cursor"), Snapshot: p.Get("snapshot"), TimeoutMS: p.number("timeout_ms")}
		err = p.err
	}
	if err == nil && (req.TimeoutMS < 0 || req.TimeoutMS > api.MaxExportMS) {
		err = api.Errorf(api.CodeInvalidRequest, "Leave it out, and resume the export with its cursor.", "timeout_ms must be from 1 to %d", api.MaxExportMS)
	}
	return req, err
}
