package match

import (
	"bytes"

	"github.com/spur-search/spur/internal/wire"
)

// AddContext gives each of a file's lines, which are in order, the n lines before and after
// it, whether they match or not. A long one is cut to its first MaxLine bytes.
//
// chunkAt returns the chunk that holds a line, or an empty one if the file ends sooner.
// It is asked for lines in rising order, and a chunk need only stay valid until the next call.
//
// It returns the lines, or if maxBytes is set, those up to the one that takes them to that Weight.
func AddContext(lines []wire.Line, n uint32, maxBytes int, chunkAt func(line uint32) (Chunk, error)) ([]wire.Line, error) {
	if n == 0 {
		return lines, nil
	}
	weight := 0
	r := lineReader{chunkAt: chunkAt}
	// run holds consecutive lines from runStart. Neighbouring results share it.
	var run [][]byte
	var runStart uint32
	for i := range lines {
		line := &lines[i]
		first := line.Number - min(n, line.Number-1)
		if first > runStart+uint32(len(run)) {
			run, runStart = make([][]byte, 0, 2*n+1), first
		}
		for next := runStart + uint32(len(run)); next <= line.Number+n; next++ {
			text, ok, err := r.read(next)
			if err != nil {
				return nil, err
			}
			if !ok {
				break
			}
			run = append(run, text)
		}
		slice := func(from, to uint32) [][]byte {
			i, j := min(int(from-runStart), len(run)), min(int(to-runStart), len(run))
			return run[i:j:j]
		}
		line.Before, line.After = slice(first, line.Number), slice(line.Number+1, line.Number+n+1)
		weight += line.Weight()
		if maxBytes > 0 && weight >= maxBytes {
			return lines[:i+1], nil
		}
	}
	return lines, nil
}

// lineReader reads lines in rising order.
type lineReader struct {
	chunkAt func(line uint32) (Chunk, error)
	// rest is the unread part of the current chunk.
	rest  Chunk
	ended bool
}

// read returns a copy of a line, cut to MaxLine. It is not ok past the end of the file.
func (r *lineReader) read(number uint32) (text []byte, ok bool, err error) {
	if r.ended {
		return nil, false, nil
	}
	rest := r.rest.Text[LineOffset(r.rest, number):]
	if len(rest) == 0 {
		if r.rest, err = r.chunkAt(number); err != nil {
			return nil, false, err
		}
		rest = r.rest.Text[LineOffset(r.rest, number):]
	}
	r.ended = len(rest) == 0
	text, rest, _ = bytes.Cut(rest, newline)
	r.rest = Chunk{Text: rest, FirstLine: number + 1}
	window := windowAround(text, span{0, len(text)}, span{})
	return bytes.Clone(text[:window.end]), !r.ended, nil
}
