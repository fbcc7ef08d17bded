package gateway

import (
	"bytes"
	"cmp"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// exportBuffer makes a fast export's writes large, and exportFlush shows a slow one's progress.
	exportBuffer = 256 << 10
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
	buf := buffers.Get().(*bytes.Buffer)
	defer recycle(buf)
	if err := encodePage(buf, page); err != nil {
		return err
	}
	return c.send(http.StatusOK, jsonType, buf.Bytes())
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
	out := &exportStream{c: c, lines: buffers.Get().(*bytes.Buffer)}
	defer recycle(out.lines)
	done, err := s.cfg.Searcher.Export(c.r.Context(), c.caller, query, out.file)
	if err == nil {
		s.metrics.partial(done.PartialReasons)
		return out.end(done)
	}
	if c.written {
		_ = out.end(api.ErrorResponse{Error: c.refusalOf(err)})
	}
	return err
}

type exportStream struct {
	c       *call
	lines   *bytes.Buffer
	flushed time.Time
}

func (e *exportStream) file(file *api.ExportFile) error {
	e.lines.Write(appendExportFile(e.lines.AvailableBuffer(), file))
	if e.lines.Len() < exportBuffer && time.Since(e.flushed) < exportFlush {
		return nil
	}
	e.flushed = time.Now()
	err := e.write()
	_ = e.c.control.Flush() // If it fails, so does the next write.
	return err
}

func (e *exportStream) end(last any) error {
	return cmp.Or(api.Encode(e.lines, last), e.write())
}

func (e *exportStream) write() error {
	e.begin()
	_, err := e.lines.WriteTo(e.c)
	return err
}

func (e *exportStream) begin() {
	if e.c.written {
		return
	}
	e.c.w.Header().Set("Content-Type", "application/x-ndjson")
	if e.c.r.Method != http.MethodPost {
		e.c.w.Header().Set("Content-Disposition", `attachment; filename="spur-export.jsonl"`)
	}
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
