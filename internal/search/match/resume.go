package match

import "unicode/utf8"

// A place is where a Collector stopped in a whole text: the offset and the number of the next matching line,
// then for each matcher that has a match left, its index and that match's start and end.
const placeHead, placeEntry = 2, 3

// place returns the place of a line, before any scan has moved past it.
func (c *Collector) place(offset int, number uint32) []uint32 {
	place := []uint32{uint32(offset), number}
	for i, m := range c.matchers {
		for _, s := range c.scans {
			if s.m == m {
				place = append(place, uint32(i), uint32(s.start), uint32(s.end))
			}
		}
	}
	return place
}

// resumeScans goes on from Options.Place, and returns its line. It reads none of the text, as needles would.
func (c *Collector) resumeScans(chunk Chunk) (offset int, number uint32) {
	place := c.options.Place
	offset, number = int(place[0]), place[1]
	c.names = chunk.Names
	for len(c.names) > 0 && c.names[0].Start < offset {
		c.names = c.names[1:]
	}
	for place = place[placeHead:]; len(place) >= placeEntry; place = place[placeEntry:] {
		var s scan
		s.setText(c.matchers[place[0]], chunk.Text)
		s.start, s.end, s.from, s.limit = int(place[1]), int(place[2]), int(place[2]), len(s.text)
		if s.start == s.end {
			_, width := utf8.DecodeRune(s.text[s.end:])
			s.from += max(width, 1)
		}
		c.scans = append(c.scans, s)
	}
	return offset, number
}
