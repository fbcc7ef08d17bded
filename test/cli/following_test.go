//go:build integration

package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

const cartSource = `class Till:
    def total(self):
        return 0

class Cart:
    def add(self): pass
    # In cents.
    @cached
    def total(self):

        return 1 # ` + "\x1b[2J" + `
`

func TestCodeIsFollowedFromAShellAndByAnAgent(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/shop")).At(day(1))
	repo.Commit(files{"cart.py": "class Cart:\n    def total(self): pass\n", "use.py": "from cart import Cart\nCart.total(old)\n"})
	repo.Git("tag", "v1")
	repo.Commit(files{"cart.py": cartSource, "notes.txt": "total\n", "a.go": "package a\nfunc f() { f() }\n",
		"use.py": "from cart import Cart\nprint('total', Cart.total(c))\nunknown().total()\n# total\n"})
	u.must("push", "--wait", "--tag=*", repo.Path)

	t.Run("shell", func(t *testing.T) {
		for _, c := range []struct {
			args           []string
			status         int
			stdout, stderr string
		}{
			{[]string{"outline", "acme/shop/cart.py"}, 0,
				"1-3   type      Till\n2-3   function  Till.total\n5-11  type      Cart\n6-6   function  Cart.add\n9-11  function  Cart.total\n", "^$"},
			{[]string{"outline", "acme/shop/cart.py", "total"}, 0,
				"2:    def total(self):\n3:        return 0\n--\n7:    # In cents.\n8:    @cached\n9:    def total(self):\n10:\n11:        return 1 # \\x1b[2J\n", "^$"},
			{[]string{"outline", "acme/shop/use.py", "total"}, 1, "", "doesn't define"},
			{[]string{"outline", "acme/shop/notes.txt"}, 1, "", "no definitions"},
			{[]string{"outline", "cart.py"}, 2, "", "OWNER/NAME/PATH"},
			{[]string{"definitions", "acme/shop/use.py:2:", "total"}, 0, "acme/shop/cart.py:9:    def total(self):\nacme/shop/cart.py:2:    def total(self):\n", "best match"},
			{[]string{"definitions", "acme/shop:refs/tags/v1//use.py", "total"}, 0, "acme/shop:refs/tags/v1//cart.py:2:    def total(self): pass\n", "best match"},
			{[]string{"definitions", "acme/shop/a.go", "f"}, 0, "acme/shop/a.go:2:func f() { f() }\n", "^$"},
			{[]string{"definitions", "acme/shop/use.py", "unknown"}, 1, "", "^$"},
			{[]string{"definitions", "acme/shop/use.py:4", "total"}, 2, "", "line 4 has no name"},
		} {
			out := u.run(c.args...)
			require.Equal(t, c.stdout, out.Stdout, c.args)
			require.Regexp(t, c.stderr, out.Stderr, c.args)
			require.Equal(t, c.status, out.ExitCode, c.args)
		}
		unsure := u.run("definitions", "acme/shop/use.py:3", "total")
		require.Regexp(t, `^(acme/shop/cart.py:[29]:    def total\(self\):\n){2}$`, unsure.Stdout)
		require.Contains(t, unsure.Stderr, "best match, but it isn't sure")
	})

	t.Run("agent", func(t *testing.T) {
		call := u.tools()
		in := func(path string, more ...any) map[string]any {
			arguments := map[string]any{"repo": "acme/shop", "path": path}
			for i := 0; i < len(more); i += 2 {
				arguments[more[i].(string)] = more[i+1]
			}
			return arguments
		}
		require.Regexp(t, `^The file has 5 definitions, at snapshot \S+\n6-6 function Cart.add\n9-11 function Cart.total\n$`, call("outline", in("./cart.py", "start_line", 6)))
		require.Equal(t, "function Till.total, to line 3:\n2:    def total(self):\n3:        return 0\n", call("read_file", in("cart.py", "symbol", "Till::total")))
		require.Equal(t, "function Cart.total, to line 2:\n2:    def total(self): pass\n", call("read_file", in("cart.py", "symbol", "total", "ref", "v1")))
		require.Regexp(t, `(?s)^not_found.*follow_name`, call("read_file", in("use.py", "symbol", "total")))
		require.Contains(t, call("read_file", in("cart.py", "symbol", "total", "start_line", 2)), "either")

		require.Regexp(t, `^DEFINITION of total: 2 candidates, the likeliest first, at snapshot \S+
- The first is the best match.*
repo=acme/shop path="cart.py"
9:    def total\(self\):
repo=acme/shop path="cart.py"
2:    def total\(self\):

USES, as search gives them for: uses:total repo:acme/shop
Complete answer: 1 file, at snapshot \S+

repo=acme/shop path="use.py" date=2025-03-01
2:print.*
3:unknown.*
$`, call("follow_name", in("use.py", "name", "total")))
		require.Regexp(t, "^DEFINITION of f: sure, at snapshot \\S+\nrepo=", call("follow_name", in("a.go", "name", "f")))
		require.Regexp(t, "total: 2 candidates, the likeliest first.*\n- The first is the best match", call("follow_name", in("use.py", "name", "total", "line", 3)))
		require.Regexp(t, `(?s)v1 path="cart.py"\n2:.*v1 path="use.py" date=2025-03-01\n2:Cart.total\(old\)\n$`, call("follow_name", in("use.py", "name", "Cart.total", "ref", "v1")))

		u.setenv("SPUR_TOKEN", "")
		stranger := u.tools()
		for tool, arguments := range map[string]map[string]any{
			"outline": in("cart.py"), "read_file": in("cart.py", "symbol", "total"), "follow_name": in("use.py", "name", "total"),
		} {
			require.Equal(t, stranger("read_file", in("absent")), stranger(tool, arguments), tool)
		}
	})
}
