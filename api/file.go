package api

import "math"

// FileRange is the part of a file that GET /api/v1/file sends. A zero sets no bound.
type FileRange struct {
	// StartLine and EndLine are the first and the last line, counting from 1.
	StartLine, EndLine int
}

// Check returns an *Error if the range makes no sense.
func (r FileRange) Check() error {
	if min(r.StartLine, r.EndLine) < 0 || r.StartLine > math.MaxInt32 || r.EndLine > 0 && r.EndLine < r.StartLine {
		return Errorf(CodeInvalidRequest, "Give numbers from 1, with end_line no less than start_line, or leave them out.", "that is not a part of a file")
	}
	return nil
}
