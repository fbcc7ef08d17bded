package match

// LineAround returns the line that holds text[start:end], cut to a window as a result's line is.
func LineAround(text []byte, start, end int) []byte {
	var line span
	line.start, line.end = lineAround(text, 0, start)
	window := windowAround(text, line, span{start, min(end, line.end)})
	return text[window.start:window.end]
}
