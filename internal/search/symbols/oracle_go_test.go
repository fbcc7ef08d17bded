package symbols

import (
	"go/ast"
	"go/parser"
	"go/scanner"
	gotoken "go/token"
)

// judgeGo is the oracle of go/scanner and go/parser.
func judgeGo(file source) (v verdict) {
	positions := gotoken.NewFileSet()
	tree, err := parser.ParseFile(positions, file.Path, file.Text, parser.SkipObjectResolution)
	if err != nil {
		return v
	}
	lineOf := func(at gotoken.Pos) int { return positions.PositionFor(at, false).Line }
	var tokens scanner.Scanner
	tokens.Init(positions.AddFile(file.Path, -1, len(file.Text)), []byte(file.Text), nil, 0)
	for at, kind, spelling := tokens.Scan(); kind != gotoken.EOF; at, kind, spelling = tokens.Scan() {
		if kind == gotoken.IDENT || kind.IsKeyword() {
			v.Names = append(v.Names, judgedName{spelling, lineOf(at)})
		}
	}
	for _, declaration := range tree.Decls {
		eachDeclared(declaration, func(name *ast.Ident, whole ast.Node, kind Kind, parent string) {
			v.Symbols = append(v.Symbols, judgedSymbol{judgedName{name.Name, lineOf(name.Pos())}, lineOf(whole.End() - 1), new(kind.String()), &parent})
		})
	}
	return v
}

func eachDeclared(declaration ast.Decl, visit func(name *ast.Ident, whole ast.Node, kind Kind, parent string)) {
	if function, ok := declaration.(*ast.FuncDecl); ok {
		visit(function.Name, function, Function, receiverOf(function))
		return
	}
	group := declaration.(*ast.GenDecl)
	kind := map[gotoken.Token]Kind{gotoken.TYPE: Type, gotoken.CONST: Constant, gotoken.VAR: Variable}[group.Tok]
	for _, spec := range group.Specs {
		switch spec := spec.(type) {
		case *ast.TypeSpec:
			if spec.Assign.IsValid() {
				visit(spec.Name, spec, Alias, "")
			} else {
				visit(spec.Name, spec, kind, "")
			}
			if methods, ok := spec.Type.(*ast.InterfaceType); ok {
				for _, method := range methods.Methods.List {
					for _, name := range method.Names {
						visit(name, method, Function, spec.Name.Name)
					}
				}
			}
		case *ast.ValueSpec:
			for _, name := range spec.Names {
				visit(name, spec, kind, "")
			}
		}
	}
}

func receiverOf(function *ast.FuncDecl) string {
	if function.Recv.NumFields() == 0 {
		return ""
	}
	for node := range ast.Preorder(function.Recv.List[0].Type) {
		if name, ok := node.(*ast.Ident); ok {
			return name.Name
		}
	}
	return ""
}
