package api

import (
	"iter"
	"strconv"
	"unicode/utf8"
)

// IsCut reports whether Text is only a part of the line.
func (l Line) IsCut() bool { return l.Offset > 0 || l.Truncated }

// Elide puts an ellipsis at each end of the line's text, as it is to be shown, at which the line was cut.
func (l Line) Elide(text string) string {
	if l.Offset > 0 {
		text = "…" + text
	}
	if l.Truncated {
		text += "…"
	}
	return text
}

// contextRow takes a text that fills its window as cut, since context comes with no mark.
func contextRow(sign string, number int, text string) Row {
	return Row{Line: Line{Sign: sign, Number: number, Text: text, Truncated: len(text) > MaxLineBytes-utf8.UTFMax}}
}

// Row is a line to show: one that matches, or one of its context.
type Row struct {
	Line
	Matches bool
}

// Separator is what grep puts after the row's number.
func (r Row) Separator() string {
	if r.Matches {
		return ":"
	}
	return "-"
}

// Label is what stands before the row's text, such as "12:" or "+12-". With rev:at.time, which gives no numbers, it is "".
func (r Row) Label() string {
	if r.Number == 0 {
		return ""
	}
	return r.Sign + strconv.Itoa(r.Number) + r.Separator()
}

// Rows yields the result's lines and their context in order, each once, though
// the contexts of neighbours overlap. In a patch, each sign has its own numbers.
func (r Result) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		last, more := map[string]int{}, true
		show := func(row Row) {
			if more && (row.Number > last[row.Sign] || row.Number == 0) {
				last[row.Sign], more = row.Number, yield(row)
			}
		}
		for i, line := range r.Lines {
			for j, text := range line.Before {
				show(contextRow(line.Sign, line.Number-len(line.Before)+j, text))
			}
			show(Row{Line: line, Matches: true})
			for j, text := range line.After {
				if number := line.Number + 1 + j; i+1 == len(r.Lines) || r.Lines[i+1].Sign != line.Sign || number < r.Lines[i+1].Number {
					show(contextRow(line.Sign, number, text))
				}
			}
		}
	}
}
