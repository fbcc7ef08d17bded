//go:build integration

package follow_test

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// goOracle checks a repository's types, as it is built on this platform. It has the standard library and no other dependency,
// so it knows nothing of a name whose meaning depends on one.
type goOracle struct {
	positions *token.FileSet
	standard  types.Importer
	// files and checked go by import path. An external test's ends in _test.
	files   map[string][]*ast.File
	checked map[string]*types.Package
}

var goModule = regexp.MustCompile(`(?m)^module\s+(\S+)`)

// goClicks returns every use of a name that the repository defines. The names of imported packages are left out.
func goClicks(t *testing.T, root string, files []contract.File) (clicks []click) {
	o := &goOracle{positions: token.NewFileSet(), standard: importer.Default(), files: map[string][]*ast.File{}, checked: map[string]*types.Package{}}
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	build.Default.GOROOT = strings.TrimSpace(string(goRoot)) // A test that is built with -trimpath has none.
	_, err = o.Import("fmt")
	require.NoError(t, err)
	modules := map[string]string{}
	for _, file := range files {
		if found := goModule.FindStringSubmatch(file.Content); path.Base(file.Path) == "go.mod" && found != nil {
			modules[path.Dir(file.Path)] = found[1]
		}
	}
	for _, file := range files {
		isBuilt, _ := build.Default.MatchFile(filepath.Join(root, path.Dir(file.Path)), path.Base(file.Path))
		if !isBuilt || strings.Contains(file.Path, "testdata/") {
			continue
		}
		parsed, err := parser.ParseFile(o.positions, file.Path, file.Content, parser.SkipObjectResolution)
		require.NoError(t, err)
		importPath := importPathOf(path.Dir(file.Path), modules)
		if strings.HasSuffix(parsed.Name.Name, "_test") {
			importPath += "_test"
		}
		o.files[importPath] = append(o.files[importPath], parsed)
	}
	names := 0
	for _, importPath := range slices.Sorted(maps.Keys(o.files)) {
		info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
		o.check(importPath, o.files[importPath], info)
		for _, file := range o.files[importPath] {
			for node := range ast.Preorder(file) {
				if name, isName := node.(*ast.Ident); isName {
					names++
					clicks = o.appendClick(clicks, name, info.Uses[name])
				}
			}
		}
	}
	t.Logf("the files have %d names", names)
	return clicks
}

func importPathOf(folder string, modules map[string]string) string {
	if modules[folder] != "" || folder == "." {
		return modules[folder]
	}
	return importPathOf(path.Dir(folder), modules) + "/" + path.Base(folder)
}

func (o *goOracle) check(importPath string, files []*ast.File, info *types.Info) *types.Package {
	config := types.Config{Importer: o, Error: func(error) {}, FakeImportC: true, IgnoreFuncBodies: info == nil}
	checked, _ := config.Check(importPath, o.positions, files, info) // Missing dependencies are errors.
	return checked
}

func (o *goOracle) Import(importPath string) (*types.Package, error) {
	host, _, _ := strings.Cut(importPath, "/")
	switch {
	case o.files[importPath] == nil && strings.Contains(host, "."):
		return nil, fmt.Errorf("%s isn't in the repository", importPath)
	case o.files[importPath] == nil:
		return o.standard.Import(importPath)
	case o.checked[importPath] == nil:
		isTest := func(file *ast.File) bool { return strings.HasSuffix(o.positions.File(file.Pos()).Name(), "_test.go") }
		o.checked[importPath] = o.check(importPath, slices.DeleteFunc(slices.Clone(o.files[importPath]), isTest), nil)
	}
	return o.checked[importPath], nil
}

func (o *goOracle) appendClick(clicks []click, name *ast.Ident, meaning types.Object) []click {
	if _, isPackage := meaning.(*types.PkgName); isPackage || meaning == nil || meaning.Pkg() == nil || o.files[meaning.Pkg().Path()] == nil {
		return clicks
	}
	use, definition := o.positions.PositionFor(name.Pos(), false), o.positions.PositionFor(meaning.Pos(), false)
	_, isLabel := meaning.(*types.Label)
	kind := "imported"
	switch {
	case meaning.Parent() == nil && !isLabel:
		kind = "member"
	case meaning.Parent() != meaning.Pkg().Scope():
		kind = "local"
	case path.Dir(use.Filename) == path.Dir(definition.Filename):
		kind = "package"
	}
	return append(clicks, click{use.Filename, use.Line, use.Column - 1, kind, []string{fmt.Sprintf("%s:%d", definition.Filename, definition.Line)}})
}
