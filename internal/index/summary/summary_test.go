package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

func TestTheClassOfABound(t *testing.T) {
	file := File{
		ID: blob.ID{1}, Text: []byte("package a\n\nfunc ParseHeader() { connection_refused(\"too many  open files\") }\n"),
		Locations: []Location{{Path: []byte("net/Dialer.go"), Language: "Go", Tier: 3}},
	}
	grammar := symbols.GrammarOf("Go")
	for _, found := range symbols.Find(grammar, file.Text, nil) {
		file.Definitions = append(file.Definitions, segment.Definition{Definition: found, Grammar: grammar})
	}
	builder := NewPublic(1e6)
	builder.Add(file)
	built := builder.Finish()
	for source, class := range map[string]rank.Class{
		"ParseHeader": rank.DefinesExactly, "parseheader": rank.Defines, "parse header": rank.Meant,
		"Dialer": rank.NamedExactly, "connection_refused": rank.WordExactly, "Connection_Refused": rank.Word,
		"nection_refuse": rank.Other, `"many  open file"`: rank.Other, "ParseHeader path:*.go": rank.DefinesExactly,
		"ParseHeader lang:Java": Nothing.Class(), "ParseHeader path:*.py": Nothing.Class(), "ParseFooter": Nothing.Class(),
	} {
		q, err := query.Parse(source)
		require.NoError(t, err)
		require.Equal(t, class, built.Bound(NewProbe(q)).Class(), source)
	}
}
