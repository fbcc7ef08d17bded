package api

import (
	"strings"
	"testing"
)

func TestRefsFollowGitsRules(t *testing.T) {
	longest := strings.Repeat("x", MaxRefBytes-len(TagPrefix))
	for _, name := range []string{"v1", "release/1.2", "@shop/core@2.0", "é#%&+\"<b>", "a{b,c}", "HEAD", "-x", "a.locked", longest} {
		if err := CheckRef(TagPrefix + name); err != nil {
			t.Errorf("%q: %v", name, err)
		}
	}
	for _, name := range []string{
		"", "a b", "a..b", "a/", "/a", "a//b", ".a", "a/.b", "a.", "a.lock", "a.lock/b", "a@{1}", "a:b", "a~", "a^", "a?", "a*", "a[", `a\b`,
		"a\x00", "a\n", "a\x7f", "\xff", longest + "x",
	} {
		if err := CheckRef(TagPrefix + name); !HasCode(err, CodeInvalidRequest) {
			t.Errorf("%q: %v", name, err)
		}
	}
	for _, ref := range []string{"main", "HEAD", "refs/pull/1/head", "refs/heads", "Refs/heads/main"} {
		if err := CheckRef(ref); !HasCode(err, CodeInvalidRequest) {
			t.Errorf("%q: %v", ref, err)
		}
	}
}

func TestLongNamesSplitAndJoin(t *testing.T) {
	for name, want := range map[string][2]string{
		"acme/api":                  {"acme/api", ""},
		"acme/api:":                 {"acme/api:", ""}, // It must not pass for the default branch.
		"acme/api:refs/heads/fix/a": {"acme/api", "refs/heads/fix/a"},
	} {
		repo, ref := SplitLongName(name)
		if [2]string{repo, ref} != want || LongName(repo, ref) != name {
			t.Errorf("%q splits into %q and %q", name, repo, ref)
		}
	}
	if got := ShortRef("refs/heads/refs/tags/v1"); got != "refs/tags/v1" {
		t.Errorf("the short name is %q", got)
	}
}
