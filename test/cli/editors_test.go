//go:build integration

package cli_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// runIn is run from a folder.
func (u user) runIn(dir string, args ...string) harness.Output {
	var stdout, stderr strings.Builder
	cmd := u.command(args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &stdout, &stderr
	_ = cmd.Run() // The exit code says it.
	return harness.Output{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: cmd.ProcessState.ExitCode()}
}

const cart = "class Cart:\n    def total(self):  # é total\n        return inside_cart\n"

// withShop returns a user who has pushed the checkout acme/shop, and a repository that they haven't cloned.
func withShop(t *testing.T) (user, pushtest.Dir) {
	u, shop := newUser(t), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/shop"))
	shop.Commit(files{"cart.py": cart, "tests/my test.py": "print(Cart().total())\n", "-odd\nname": "oddword\x1b[m\r\n", "long": strings.Repeat("x", 5000) + " farword",
		"latin1": "caf\xe9 \xe9\xe9 lossyword\n"})
	u.must("push", "--wait", shop.Path)
	u.must("push", "--wait", "--repo=corp/bank/web", pushtest.Folder(t, t.TempDir(), files{"it's.go": "package web\n\nvar remote = total // beside_match\n"}).Path)
	return u, shop
}

func TestOutputForEditors(t *testing.T) {
	t.Parallel()
	u, shop := withShop(t)
	const line = "    def total(self):  # é total\n"
	for args, want := range map[string]string{
		"--vimgrep total path:cart":          "acme/shop/cart.py:2:9:" + line + "acme/shop/cart.py:2:28:" + line,
		"--vimgrep --all /f.tot/ /otal\\(s/": "acme/shop/cart.py:2:7:" + line + "acme/shop/cart.py:2:10:" + line,
		"--vimgrep /^$/ lang:go":             "corp/bank/web//it's.go:2:1:\n",
		"--vimgrep path:cart":                "acme/shop/cart.py:1:1:\n",
		"--vimgrep -0 inside_cart":           "acme/shop/cart.py\x003:16:        return inside_cart\n",
		"-0 -l oddword":                      "acme/shop/-odd\nname\x00",
		"-0 -c inside_cart":                  "acme/shop/cart.py\x001\n",
		"-0 -B1 inside_cart":                 "acme/shop/cart.py\x002-" + line + "acme/shop/cart.py\x003:        return inside_cart\n",
		"--vimgrep lossyword":                "acme/shop/latin1:1:9:caf\uFFFD \uFFFD\uFFFD lossyword\n",
		"--vimgrep oddword":                  `acme/shop/-odd\x0aname:1:1:oddword\x1b[m` + "\n",
	} {
		require.Equal(t, want, u.run(append([]string{"search"}, strings.Fields(args)...)...).Stdout, args)
	}
	require.Regexp(t, `^acme/shop/long:1:5002:…x+ farword\n$`, u.must("search", "--vimgrep", "farword"))

	for args, want := range map[string]string{
		"acme/shop cart.py": cart, "acme/shop/cart.py --lines 2": line, "acme/shop cart.py --lines 1-2": "class Cart:\n" + line,
		"acme/shop cart.py --lines 2-": strings.TrimPrefix(cart, "class Cart:\n"), "acme/shop cart.py --lines 9-": "", "corp/bank/web//it's.go --lines 1": "package web\n",
	} {
		require.Equal(t, want, u.must(append([]string{"cat"}, strings.Fields(args)...)...), args)
	}
	require.Equal(t, "oddword\x1b[m\n", u.must("cat", "--", "acme/shop", "-odd\nname"))
	for _, args := range []string{"acme/shop", "acme/shop none", "acme/none cart.py", "acme/shop cart.py --lines 3-2", "acme/shop cart.py --lines 0", "acme/shop cart.py --lines a"} {
		refused := u.run(append([]string{"cat"}, strings.Fields(args)...)...)
		require.Equal(t, harness.Output{Stderr: refused.Stderr, ExitCode: 2}, refused, args)
	}

	t.Log("--here keeps every alternative to the repository, and names files from the current folder.")
	found := u.runIn(shop.Join("tests"), "search", "--here", "--all", "-l", "inside_cart OR print OR beside_match")
	require.ElementsMatch(t, []string{"../cart.py", "my test.py", ""}, strings.Split(found.Stdout, "\n"))
	require.Empty(t, found.Stderr)
	require.Equal(t, "./-odd\nname\x00", u.runIn(shop.Path, "search", "--here", "-l", "-0", "oddword").Stdout)
	require.Equal(t, 1, u.runIn(shop.Path, "search", "--here", "beside_match").ExitCode)
}

func TestHereFindsTheCheckoutsRepository(t *testing.T) {
	t.Parallel()
	u, shop := withShop(t)
	finds := func(dir, wantOnStderr string) {
		t.Helper()
		out := u.runIn(dir, "search", "--here", "-l", "inside_cart")
		require.Equal(t, "cart.py\n", out.Stdout, out.Stderr)
		require.Regexp(t, wantOnStderr, out.Stderr)
	}
	refuses := func(dir, why string) {
		t.Helper()
		out := u.runIn(dir, "search", "--here", "inside_cart")
		require.Equal(t, 2, out.ExitCode)
		require.Contains(t, out.Stderr, why)
	}
	refuses(t.TempDir(), "is in none")
	refuses(pushtest.Init(t, filepath.Join(t.TempDir(), "new/repo")).Path, "isn't indexed as new/repo")

	t.Log("The admin follows a rename, as a push does.")
	u.must("repo", "rename", "acme/shop", "retail/store")
	finds(shop.Path, "^$")
	u.must("repo", "rename", "retail/store", "acme/shop")
	u.must("repo", "set", "acme/shop", "--readers=user:ann")
	bob := strings.TrimSpace(u.must("token", "create", "bob"))
	u.setenv("SPUR_TOKEN", strings.TrimSpace(u.must("token", "create", "ann")))

	t.Log("A user's clone goes by its remote, even if it lacks the indexed commit.")
	clone := pushtest.Init(t, filepath.Join(t.TempDir(), "src/work"))
	clone.Commit(files{"cart.py": "older"})
	clone.Git("remote", "add", "origin", "git@git.example:acme/shop.git")
	finds(clone.Path, `^spur: acme/shop is indexed at \w+, and this checkout is at \w+, so`)
	clone.Git("remote", "remove", "origin")
	refuses(clone.Path, "git config spur.repo")
	clone.Git("config", "spur.repo", "acme/shop")
	finds(clone.Path, "this checkout is at")

	linked := filepath.Join(t.TempDir(), "linked")
	shop.Git("worktree", "add", "--detach", linked)
	finds(linked, "^$")
	shop.Commit(files{"later": "later"})
	finds(shop.Path, "this checkout is at")
	u.setenv("SPUR_TOKEN", bob)
	refuses(shop.Path, "that you can read")
}

// recipe writes the guide's block of code in some language to a file.
func recipe(t *testing.T, language string) (path string) {
	guide, err := os.ReadFile("../../docs/editors.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(guide)
	require.NotNil(t, block)
	path = filepath.Join(t.TempDir(), "recipe")
	require.NoError(t, os.WriteFile(path, block[1], 0o600))
	return path
}

func TestTheRecipeForVim(t *testing.T) {
	t.Parallel()
	vim := tier.Program(t, "vim")
	u, shop := withShop(t)
	home := pushtest.Folder(t, t.TempDir(), files{"script": `
function! Note()
  call writefile([join([expand('%:t'), &filetype, &readonly, line('.'), getline('.')[col('.') - 1:]])], $NOTES, 'a')
endfunction
filetype on
silent grep 'total path:cart'
call Note()
cnext
call Note()
silent grep 'uses:Cart'
call Note()
Spur total beside_match path:it's
cfirst
call Note()
qall!
`})
	cmd := u.program(vim, "-N", "-n", "-i", "NONE", "-u", recipe(t, "vim"), "-es", "-V1", "-S", home.Join("script"))
	cmd.Dir, cmd.Env = shop.Join("tests"), append(cmd.Env, "SHELL=/bin/sh", "NOTES="+home.Join("notes"))
	said, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", said)
	notes, err := os.ReadFile(home.Join("notes"))
	require.NoError(t, err)
	require.Equal(t, "cart.py python 0 2 total(self):  # é total\ncart.py python 0 2 total\nmy test.py python 0 1 Cart().total())\nit's.go go 1 3 total // beside_match\n", string(notes), "%s", said)
}

func TestTheRecipeForFzf(t *testing.T) {
	t.Parallel()
	tier.Program(t, "fzf")
	program := tier.Program(t, "tmux")
	u, _ := withShop(t)
	dir, err := os.MkdirTemp("", "tmux") // A socket's path must be short.
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	u.setenv("SHELL", "/bin/sh")
	tmux := func(args ...string) string {
		said, err := u.program(program, append([]string{"-u", "-f", os.DevNull, "-S", filepath.Join(dir, "socket")}, args...)...).CombinedOutput()
		require.NoError(t, err, "%s", said)
		return string(said)
	}
	awaitScreen := func(want string) {
		harness.Eventually(t, want, func(context.Context) error {
			if screen := tmux("capture-pane", "-p"); !strings.Contains(screen, want) {
				return fmt.Errorf("the screen has:\n%s", screen)
			}
			return nil
		})
	}
	tmux("new-session", "-d", "-x", "200", "-y", "30", fmt.Sprintf(`. %s; echo "chose $(sf inside_cart)"; cat`, recipe(t, "sh")))
	defer tmux("kill-server")
	awaitScreen("acme/shop/cart.py:3:16:")
	awaitScreen("class Cart:") // Only the preview has this line.

	tmux("send-keys", "C-u", "beside_match")
	awaitScreen("package web")
	tmux("send-keys", "Enter")
	awaitScreen("chose corp/bank/web//it's.go:3:23:var remote")
}
