package linguist

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

func TestSpansThatCloseAreLeftOut(t *testing.T) {
	text := `int (*read)(int); /* reads */ s = "/*"; {- a -} it's <!-- b -->`
	require.Equal(t, "int (*read)(int);   s =  ;   it's  ", string(withoutSpans(withoutSpans([]byte(text), quotes), comments)))
}

// enry's time is linear in a text in which it finds no comment.
func TestTheClassifierIsLeftNoComment(t *testing.T) {
	comment := regexp.MustCompile(`(?s)/\*.*\*/|<!--.*-->|\{-.*-\}|\(\*.*\*\)|".*"|'.*'`)
	pieces := strings.Fields(`/ * ( ) { } - <!-- --> " ' a`)
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		var text []byte
		for range 30 {
			text = append(text, pieces[random.IntN(len(pieces))]...)
		}
		require.NotRegexp(t, comment, string(withoutSpans(withoutSpans(text, quotes), comments)), "%s", text)
	}
}

func TestMarkupInAStringDecidesNoLanguage(t *testing.T) {
	text := strings.Repeat("puts(\"<table width=1><tr><td><a href=x><b>\");\n", 3) + "static int count = sizeof(void *);\n"
	require.Equal(t, "C++", NewFile([]byte(text)).Classify("page.inc").Language)
}

// In quadratic time, this would take ten minutes.
func TestOpenersThatNeverCloseCostNoMore(t *testing.T) {
	tier.Integration(t)
	text := []byte(strings.Repeat("(*{-/**/", consideredBytes/8))
	want := NewFile([]byte(strings.Repeat("(*{- ", consideredBytes/8))).Classify("a.m")
	for range 60 {
		require.Equal(t, want, NewFile(text).Classify("a.m"))
	}
}
