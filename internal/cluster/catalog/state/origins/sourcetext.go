package origins

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
)

// sourceText is how clients wrote a whole origin into a source, up to format 4.
var sourceText = regexp.MustCompile(`(?s)^(formerly )?(.*?)` +
	`(?: \(id ([0-9]+)(?:, created ([0-9]{1,18}))?\))?` +
	`(?: \(closed ([0-9]{1,18})\))?(?: \(private ([0-9]{1,18})\))?(?: \(held ([0-9a-f]+)\))?` +
	`(?: \(epoch ([0-9]{1,18})\))?(?: \(branch ([0-9a-f]+)\))?(?: \(without [^()]+\))?` +
	`(?: \(sync ([0-9a-f]{1,16})([0-9a-f]*)\))?$`)

// originOfText converts a source that was stored without an origin. If another program wrote the source, all of it
// becomes Place. The text itself stays until an origin replaces it, since such a program compares the text with its
// own.
func originOfText(source string) api.Origin {
	if !strings.Contains(source, " ") {
		return api.Origin{Place: source}
	}
	parts := sourceText.FindStringSubmatch(source)
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64) // It is 0 if there is none.
		return n
	}
	return api.Origin{
		Former: parts[1] != "", Place: parts[2], HostID: parts[3], Created: number(parts[4]),
		Notes: api.Notes{Closed: number(parts[5]), Private: number(parts[6]), Held: parts[7], Epoch: number(parts[8]), Branch: parts[9]},
		Sync:  parts[10], Runner: parts[11],
	}
}
