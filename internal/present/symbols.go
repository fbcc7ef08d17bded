package present

import (
	"context"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// FullName returns a symbol's name after that of its parent, as in Cart.total.
func FullName(symbol api.Symbol) string {
	if symbol.Parent == "" {
		return symbol.Name
	}
	return symbol.Parent + "." + symbol.Name
}

// maxLeadLines holds all but the longest comments on a definition.
const maxLeadLines = 40

// Extent is where a definition is in its file.
type Extent struct {
	api.Symbol
	// earliest is the first line that may belong to it. Its comment, its annotations and even its type stand above its name.
	earliest int
}

var separators = strings.NewReplacer("::", ".", "#", ".")

// Extents returns the definitions of a name in an outline. The name may have a parent before it, as symbol: takes one.
func Extents(outline *api.Outline, name string) []Extent {
	qualified := separators.Replace(name)
	// taken has the lines at which a definition has its name or its end.
	taken := map[int]bool{0: true}
	var found []Extent
	for _, symbol := range outline.Symbols {
		if name == symbol.Name || qualified == FullName(symbol) {
			earliest := symbol.Line
			for !taken[earliest-1] && symbol.Line-earliest < maxLeadLines {
				earliest--
			}
			found = append(found, Extent{symbol, earliest})
		}
		taken[symbol.Line], taken[symbol.EndLine] = true, true
	}
	return found
}

// Read gives each line of a definition to take, until that returns false. It begins with those that stand right above its name.
// The snapshot must be that of the outline.
func (e Extent) Read(ctx context.Context, c *client.Client, repo, path, snapshot string, take func(number int, text string) bool) error {
	file, err := c.FileLines(ctx, repo, path, snapshot, api.FileRange{StartLine: e.earliest, EndLine: e.EndLine})
	if err != nil {
		return err
	}
	defer file.Close()
	lines := NewLineReader(file)
	defer lines.Finish()
	lead, err := readLead(lines, e.Line-e.earliest)
	if err != nil {
		return err
	}
	for i, text := range lead {
		if !take(e.Line-len(lead)+i, text) {
			return nil
		}
	}
	for number := e.Line; number <= e.EndLine; number++ {
		text, err := lines.Next()
		if err != nil || !take(number, text) {
			return err
		}
	}
	return nil
}

// readLead reads n lines, and returns those after the last blank one.
func readLead(lines LineReader, n int) ([]string, error) {
	var lead []string
	for range n {
		text, err := lines.Next()
		if err != nil {
			return nil, err
		}
		if strings.TrimSpace(text) == "" {
			lead = nil
		} else {
			lead = append(lead, text)
		}
	}
	return lead, nil
}
