package ranking

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/bench"
)

func TestTypedQueriesAreDrawnFromTheSource(t *testing.T) {
	const source = "package a.shop;\nclass HTTPCart {\n  void total() {\n    // log(\"a comment is no message at all\")\n" +
		"    throw new E(\"The cart cannot be empty\");\n    log.warn(\"Could not allocate %d pages\", n);\n"
	file := &File{File: bench.File{Path: "a/shop/HTTPCart.java", Text: []byte(source)}, Parser: "Java", IsOwnSource: true, Tags: []Tag{
		{Name: "HTTPCart", Kind: "class", Line: 2, Required: true},
		{Name: "total", Kind: "method", Line: 3, Required: true, Scope: "HTTPCart", ScopeKind: "class"},
	}}
	var queries []typedQuery
	var texts []string
	for _, kind := range typedKinds {
		for _, q := range kind.all([]*File{file}, rand.New(rand.NewPCG(1, 0))) {
			queries, texts = append(queries, q), append(texts, q.text)
		}
	}
	require.Equal(t, []string{"HTTPCart.total", "a.shop.HTTPCart", "at a.shop.HTTPCart.total(HTTPCart.java:3)", "http cart", "The cart cannot be empty"}, texts[:5])
	require.Regexp(t, `^Could not allocate \d+ pages$`, texts[5])

	message := queries[4]
	require.False(t, message.isAnsweredBy(file, api.Result{Lines: []api.Line{{Text: "// the licence"}}}), "the file without its line")
	require.True(t, message.isAnsweredBy(file, api.Result{Lines: []api.Line{{Text: `throw new E("The cart cannot be empty");`}}}))
}
