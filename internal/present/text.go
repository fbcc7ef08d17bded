package present

import (
	"bufio"
	"errors"
	"io"
	"strings"
)

// maxLine keeps one minified line from filling an answer or a screen.
const maxLine = 4096

// LineReader reads the lines of a file's text, in bounded memory.
type LineReader struct{ text *bufio.Reader }

// NewLineReader reads a text that the API is sending.
func NewLineReader(text io.Reader) LineReader { return LineReader{bufio.NewReaderSize(text, maxLine)} }

// Next reads a whole line, and returns its first maxLine bytes. After the last, it returns io.EOF.
func (r LineReader) Next() (string, error) {
	start, err := r.text.ReadSlice('\n')
	line := strings.TrimSuffix(string(start), "\n")
	if errors.Is(err, bufio.ErrBufferFull) {
		line = strings.ToValidUTF8(line, "") + "… [the rest of this line is left out]"
	}
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = r.text.ReadSlice('\n')
	}
	if errors.Is(err, io.EOF) && line != "" {
		return line, nil
	}
	return line, err
}

// Finish reads the rest. The gateway would count a read that is left unfinished as a client that gave up.
func (r LineReader) Finish() { _, _ = io.Copy(io.Discard, r.text) }
