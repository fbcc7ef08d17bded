package gateway

import (
	"bytes"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/searcher"
)

// exportFlush shows a slow export's progress.
const exportFlush = 200 * time.Millisecond

// exportStream is a searcher.ExportOutput. It knows whose lines its buffer holds, so that it can take back
// those of a repository that the caller has lost. Only a line whose beginning has gone out can't be taken back.
type exportStream struct {
	stream
	flushed time.Time
	// held has the lines that are in the buffer, or have yet to end, in order.
	held []heldLine
	// isOpen says that the last line has yet to end, and isDropped that it has been taken back.
	isOpen, isDropped bool
}

type heldLine struct {
	repo uint32
	// start is what Size was when the line began.
	start int
}

func (s *exportStream) DropLost(lostAmong func(repos *roaring.Bitmap) (*roaring.Bitmap, error)) {
	s.check = func() error {
		s.forgetSentLines()
		repos := roaring.New()
		for _, line := range s.held {
			repos.Add(line.repo)
		}
		lost, err := lostAmong(repos)
		if err != nil || lost.IsEmpty() {
			return err
		}
		return s.dropLines(lost)
	}
}

// endOf returns the Size at which a held line ends, or has got to.
func (s *exportStream) endOf(line int) int {
	if line+1 < len(s.held) {
		return s.held[line+1].start
	}
	return s.Size()
}

func (s *exportStream) isOpenLine(line int) bool {
	return s.isOpen && !s.isDropped && line == len(s.held)-1
}

func (s *exportStream) forgetSentLines() {
	for len(s.held) > 0 && s.endOf(0) <= s.sent && !s.isOpenLine(0) {
		s.held = s.held[1:]
	}
}

// dropLines takes some repositories' lines out of the buffer.
func (s *exportStream) dropLines(lost *roaring.Bitmap) error {
	var kept []heldLine
	var text []byte
	dropped := 0
	for i, line := range s.held {
		unsent := s.b[max(line.start-s.sent, 0) : s.endOf(i)-s.sent]
		if !lost.Contains(line.repo) {
			kept = append(kept, heldLine{line.repo, line.start - dropped})
			text = append(text, unsent...)
			continue
		}
		if line.start < s.sent {
			return searcher.ErrLostRepo()
		}
		dropped += len(unsent)
		*s.c.trail.Results--
		s.isDropped = s.isDropped || s.isOpenLine(i)
	}
	s.held, s.b = kept, append(s.b[:0], text...)
	return nil
}

func (s *exportStream) BeginFile(repo uint32, file *api.ExportFile) {
	s.forgetSentLines()
	s.held = append(s.held, heldLine{repo, s.Size()})
	s.isOpen = true
	*s.c.trail.Results++
	s.beginFile(file)
}

func (s *exportStream) AddLine(line *api.Line) {
	if !s.isDropped {
		s.stream.AddLine(line)
	}
}

func (s *exportStream) EndFile(file *api.ExportFile) error {
	if !s.isDropped {
		s.endFile(file)
	}
	s.isOpen, s.isDropped = false, false
	// Sending early has pieces end with whole lines, unless those are long.
	if time.Since(s.flushed) < exportFlush && len(s.b) < streamBuffer/2 && !s.isMidLine {
		return s.err
	}
	s.flushed = time.Now()
	return s.Flush()
}

// fail sends what the caller may still have, and ends the export with a line for the error.
func (s *exportStream) fail(refusal *api.Error) {
	s.write()
	var last bytes.Buffer
	if s.isMidLine {
		last.WriteByte('\n')
	}
	if api.Encode(&last, api.ErrorResponse{Error: refusal}) == nil {
		_, _ = s.c.Write(last.Bytes()) // If the client has gone, there is no one to tell.
		s.c.Flush()
	}
}

// end writes the closing line, with the number of lines that the caller has got.
func (s *exportStream) end(last *api.ExportDone) error {
	s.checkPiece()
	last.Files = int(*s.c.trail.Results)
	line := bytes.NewBuffer(s.b)
	if err := api.Encode(line, last); err != nil {
		return err
	}
	s.b = line.Bytes()
	s.sendPiece()
	return s.err
}
