package gateway

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/githubapi"
)

// streamBuffer makes a large answer's writes large, and holds all of a usual page.
const streamBuffer = 256 << 10

// stream writes an answer as it is made. Until its first write, an error can still have its own status.
type stream struct {
	c           *call
	contentType string
	// disposition, if set, makes the answer a download.
	disposition string
	pooled      *bytes.Buffer
	encoder
	// check, if set, must pass before each write but the first.
	check func() error
	// afterEach, if set, is called after each write.
	afterEach func()
	sent      int
	// isMidLine says that the last byte sent was no newline.
	isMidLine bool
	err       error
}

func newStream(c *call, contentType string) stream {
	pooled := buffers.Get().(*bytes.Buffer)
	return stream{c: c, contentType: contentType, pooled: pooled, encoder: encoder{b: pooled.AvailableBuffer()}}
}

func (s *stream) close() {
	*s.pooled = *bytes.NewBuffer(s.b)
	recycle(s.pooled)
}

func (s *stream) AddLine(line *api.Line) {
	s.addLine(line)
	s.writeIfFull()
}

func (s *stream) Size() int { return s.sent + len(s.b) }

func (s *stream) writeIfFull() {
	if len(s.b) >= streamBuffer {
		s.write()
	}
}

func (s *stream) write() {
	if len(s.b) > 0 {
		s.checkPiece()
	}
	s.sendPiece()
}

func (s *stream) checkPiece() {
	if s.err == nil && s.c.written && s.check != nil {
		s.err = s.check()
	}
}

func (s *stream) sendPiece() {
	if !s.c.written {
		s.c.w.Header().Set("Content-Type", s.contentType)
		if s.disposition != "" {
			s.c.w.Header().Set("Content-Disposition", s.disposition)
		}
	}
	if s.err == nil && s.c.written && len(s.b) > 0 {
		s.err = s.c.checkProof()
	}
	if s.err == nil {
		_, s.err = s.c.Write(s.b)
	}
	if s.err == nil && len(s.b) > 0 {
		s.isMidLine = s.b[len(s.b)-1] != '\n'
	}
	s.sent += len(s.b)
	s.b = s.b[:0]
	if s.afterEach != nil {
		s.afterEach()
	}
}

// writeRest ends the answer. One that was never flushed goes with its length.
func (s *stream) writeRest() error {
	if !s.c.written {
		return s.c.send(http.StatusOK, s.contentType, s.b)
	}
	s.write()
	return s.err
}

func (s *stream) Flush() error {
	s.write()
	// After a write that was refused, a flush would send status 200.
	if s.err == nil {
		s.c.Flush()
	}
	return s.err
}

// pageStream is a searcher.PageOutput.
type pageStream struct{ stream }

func (s *pageStream) CheckEachPiece(check func() error, afterEach func()) {
	s.check, s.afterEach = check, afterEach
}

func (s *pageStream) Capacity() int {
	if s.c.outer != nil {
		return toolPageBytes
	}
	return api.MaxPageBytes
}

// ResultCapacity is whole for GitHub's API, which reads a page as it arrives.
func (s *pageStream) ResultCapacity() int {
	if s.c.outer != nil && strings.HasPrefix(s.c.outer.r.URL.Path, githubapi.Prefix) {
		return api.MaxPageBytes
	}
	return s.Capacity()
}

func (s *pageStream) BeginResult(r *api.Result) {
	*s.c.trail.Results++
	s.beginResult(r)
}

func (s *pageStream) AddLocation(at *api.Location) {
	s.addLocation(at)
	s.writeIfFull()
}

func (s *pageStream) EndResult(r *api.Result) { s.endResult(r) }

// end writes the rest of the page.
func (s *pageStream) end(page *api.SearchResponse) error {
	if err := s.endPage(page); err != nil {
		return err
	}
	if err := s.c.holdAnswer(s.b); err != nil {
		return err
	}
	return s.writeRest()
}
