package corpus

// language is a file extension, and how to imitate the language with Go's text
// when the source has too little of its own.
type language struct {
	name      string // as Linguist has it
	extension string
	percent   int // of repositories
	snakeCase bool
	keywords  [len(goKeywords)]string
}

var goKeywords = [...]string{"func", "nil", "package", "import", "var", "struct", "range", "err"}

var languages = []language{
	{"Go", ".go", 16, false, goKeywords},
	{"JavaScript", ".js", 17, false, [...]string{"function", "null", "module", "require", "let", "class", "of", "error"}},
	{"Python", ".py", 16, true, [...]string{"def", "None", "from", "import", "self", "class", "in", "exc"}},
	{"Java", ".java", 14, false, [...]string{"public", "null", "package", "import", "final", "class", "each", "ex"}},
	{"C", ".c", 10, true, [...]string{"static", "NULL", "#define", "#include", "int", "struct", "sizeof", "ret"}},
	{"TypeScript", ".ts", 8, false, [...]string{"function", "undefined", "namespace", "import", "const", "interface", "of", "err"}},
	{"C++", ".cpp", 6, true, [...]string{"void", "nullptr", "namespace", "#include", "auto", "class", "std", "status"}},
	{"Ruby", ".rb", 4, true, [...]string{"def", "nil", "module", "require", "attr", "class", "each", "error"}},
	{"Kotlin", ".kt", 3, false, [...]string{"fun", "null", "package", "import", "val", "class", "in", "cause"}},
	{"Swift", ".swift", 2, false, [...]string{"func", "nil", "extension", "import", "let", "struct", "in", "error"}},
	{"Rust", ".rs", 4, true, [...]string{"fn", "None", "mod", "use", "let", "struct", "in", "err"}},
}

func (s *stream) language() uint8 {
	at, i := s.below(100), 0
	for ; at >= languages[i].percent; i++ {
		at -= languages[i].percent
	}
	return uint8(i)
}
