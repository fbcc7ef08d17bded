package query

import (
	"path"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
)

func TestRefTermsSelect(t *testing.T) {
	// A name stands for refs/NAME, and HEAD for every default branch.
	all := strings.Fields(`HEAD heads/v1 tags/v1 tags/V1 heads/release/1/x tags/@shop/core@2.0 tags/{a,b} tags/a tags/é tags/HEAD heads/refs/tags/v1 tags/f(x)`)
	for src, want := range map[string]string{
		`ref:v1`:                          "heads/v1 tags/v1",
		`rev:V1`:                          "tags/V1",
		`branch:v1`:                       "heads/v1",
		`branch:refs/heads/v1`:            "heads/v1",
		`ref:refs/tags/v1`:                "tags/v1",
		`ref:"refs/tags/v1"`:              "tags/v1",
		`branch:refs/tags/v1`:             "heads/refs/tags/v1",
		`ref:release/*`:                   "heads/release/1/x",
		`ref:release`:                     "",
		`ref:*s/v1`:                       "heads/refs/tags/v1",
		`ref:@shop/core@2.0`:              "tags/@shop/core@2.0",
		`ref:{a,b}`:                       "tags/a",
		`ref:"{a,b}"`:                     "tags/{a,b}",
		`ref:"*"`:                         "",
		`(ref:f(x))`:                      "tags/f(x)",
		`ref:?`:                           "tags/a tags/é",
		`ref:HEAD`:                        "HEAD",
		`branch:"HEAD"`:                   "HEAD",
		`ref:H*`:                          "tags/HEAD",
		`ref:{HEAD,refs/tags/{v,V}1,{,}}`: "HEAD tags/v1 tags/V1",
		`ref:*`:                           strings.Join(all, " "),
		`ref:refs/*`:                      strings.Join(all, " "),
		`branch:*`:                        "HEAD heads/v1 heads/release/1/x heads/refs/tags/v1",
		`ref:refs/tags/*1`:                "tags/v1 tags/V1",
	} {
		q, err := Parse(src)
		if err != nil {
			t.Errorf("%s: %v", src, err)
			continue
		}
		term := &q.Terms[0]
		selected := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
			return !term.MatchesRef("refs/"+name) && (name != "HEAD" || !term.SelectsDefaults())
		})
		if got := strings.Join(selected, " "); got != want || term.OnlyDefaults() != (want == "HEAD") {
			t.Errorf("%s selects %q, not %q; only defaults: %t", src, got, want, term.OnlyDefaults())
		}
	}
}

func TestRefTermsParse(t *testing.T) {
	for src, want := range map[string]string{
		`ref: main`:                    `"ref:" AND "main"`,
		`x branch:`:                    `"x" AND "branch:"`,
		`(x OR rev:)`:                  `"x" OR "rev:"`,
		`ref::new`:                     `"ref::new"`,
		`href="x ref:"a b"`:            `"href=\"x" AND ref:"a b"`,
		`x rev:v1`:                     `"x" AND ref:v1`,
		`x ref:* -branch:dev`:          `"x" AND ref:* AND NOT branch:dev`,
		`a ref:v1 OR b ref:HEAD`:       `("a" AND ref:v1) OR ("b" AND ref:HEAD)`,
		`(a OR b) (ref:v1 OR ref:"*")`: `("a" OR "b") AND (ref:v1 OR ref:"*")`,
	} {
		if q, err := Parse(src); err != nil || q.String() != want {
			t.Errorf("%s reads as %v, not %s: %v", src, q, want, err)
		}
	}
}

func TestRefTermsAreRefused(t *testing.T) {
	for _, c := range []struct{ src, want string }{
		{`a OR b ref:v1`, "only some of the query's alternatives"},
		{`a ref:v1 OR b -ref:v1`, "only some of the query's alternatives"},
		{`a -ref:v1`, "selects none"},
		{`a NOT NOT ref:v1`, "selects none"},
		{`a ref:/v./`, "takes no regex"},
		{`a ref:""`, "has no value"},
		{strings.Repeat("ref:a ", MaxRefTerms+1), "more than 32 ref: terms"},
		{strings.Repeat("ref:{a,b}*? ", MaxWildcards/4+1), "more than 32 wildcards"},
		{"ref:" + strings.Repeat("{a,b}", 1000), "more than 256 choices"},
	} {
		if _, err := Parse(c.src); !api.HasCode(err, api.CodeInvalidQuery) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.40s: %v", c.src, err)
		}
	}
}

func FuzzNameGlobAgreesWithPathMatch(f *testing.F) {
	for _, glob := range []string{"", "*", "**", "a*", "*a", "*ab*b", "a?*?b", "*?", "?*a?", "a*a*a", "ab"} {
		for _, name := range []string{"", "a", "aa", "ab", "aab", "abab", "a/b/b", "aaa", "bab"} {
			f.Add(glob, name)
		}
	}
	f.Fuzz(func(t *testing.T, glob, name string) {
		// After a star, path.Match may begin in the middle of a character.
		if text := glob + name; strings.ContainsAny(text, `[\{|`) || utf8.RuneCountInString(text) < len(text) {
			return
		}
		g, err := CompileNameGlob(glob)
		if err != nil {
			return
		}
		want, _ := path.Match(strings.ReplaceAll(glob, "/", "|"), strings.ReplaceAll(name, "/", "|"))
		if g.Match(name) != want {
			t.Errorf("%q matches %q: %t", glob, name, !want)
		}
	})
}
