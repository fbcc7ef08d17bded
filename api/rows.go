package api

import "iter"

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

// Rows yields the result's lines and their context in order, each once, though
// the contexts of neighbours overlap.
func (r Result) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		last, more := 0, true
		show := func(row Row) {
			if more && row.Number > last {
				last, more = row.Number, yield(row)
			}
		}
		for i, line := range r.Lines {
			for j, text := range line.Before {
				show(Row{Line: Line{Number: line.Number - len(line.Before) + j, Text: text}})
			}
			show(Row{Line: line, Matches: true})
			for j, text := range line.After {
				if number := line.Number + 1 + j; i+1 == len(r.Lines) || number < r.Lines[i+1].Number {
					show(Row{Line: Line{Number: number, Text: text}})
				}
			}
		}
	}
}
