package gateway

import (
	"bufio"
	"cmp"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// exportBuffer makes a fast export's writes large, and exportFlush shows a slow one's progress.
	exportBuffer = 64 << 10
	exportFlush  = 200 * time.Millisecond
)

func (s *Server) search(c *call) error {
	req, err := searchRequest(c)
	if err != nil {
		return err
	}
	page, err := s.cfg.Searcher.Search(c.r.Context(), c.caller, req)
	took := time.Since(c.began)
	s.slow.note(req.Query, took, c.began)
	if err != nil {
		return err
	}
	s.metrics.partial(page.PartialReasons)
	page.Stats.TookMS = milliseconds(took)
	return c.answer(page)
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
		Query: p.query(), Cursor: p.Get("cursor"), Limit: p.number("limit"), MaxLines: p.number("max_lines"),
		MaxLocations: p.number("max_locations"), Context: p.number("context"), TimeoutMS: p.number("timeout_ms"),
	}
	return req, cmp.Or(p.err, req.Normalize())
}

func (p *params) query() string { return cmp.Or(p.Get("q"), p.Get("query")) }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// export answers with an error's own status until its first line is out. After
// that the error is its last line, and the missing closing line says that it failed.
func (s *Server) export(c *call) error {
	query, err := exportQuery(c)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(c, exportBuffer)
	var flushed time.Time
	line := func(v any) error {
		if !c.written {
			c.w.Header().Set("Content-Type", "application/x-ndjson")
			if c.r.Method != http.MethodPost {
				c.w.Header().Set("Content-Disposition", `attachment; filename="spur-export.jsonl"`)
			}
		}
		if err := api.Encode(out, v); err != nil || time.Since(flushed) < exportFlush {
			return err
		}
		flushed = time.Now()
		if err := out.Flush(); err != nil {
			return err
		}
		_ = c.control.Flush() // If it fails, so does the next write.
		return nil
	}
	done, err := s.cfg.Searcher.Export(c.r.Context(), c.caller, query, func(file *api.ExportFile) error { return line(file) })
	if err == nil {
		s.metrics.partial(done.PartialReasons)
		err = line(done)
	} else if c.written {
		_ = line(api.ErrorResponse{Error: c.refusalOf(err)})
	}
	return cmp.Or(err, out.Flush())
}

func exportQuery(c *call) (string, error) {
	if c.r.Method != http.MethodPost {
		p := c.params()
		return p.query(), p.err
	}
	var req api.ExportRequest
	err := c.decode(&req)
	return req.Query, err
}
