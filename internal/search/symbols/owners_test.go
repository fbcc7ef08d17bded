package symbols

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// qualified writes each definition as Owner.name, with every owner that it has, the nearest first. A / stands for its file's module.
func qualified(g Grammar, text string) string {
	var all []string
	found := Find(g, []byte(text), nil)
	for i, owners := range OwnersOf(g, []byte(text), found) {
		var names []string
		owners.Include(func(name []byte) bool {
			names = append(names, string(name))
			return false
		})
		if owners.InModule() {
			names = append(names, "/")
		}
		all = append(all, strings.Join(names, ",")+"."+text[found[i].Start:found[i].End])
	}
	return strings.Join(all, " ")
}

func TestOwners(t *testing.T) {
	for _, c := range []struct {
		grammar    Grammar
		text, want string
	}{
		{Go, "package shop\nfunc (c *Cart[T]) Total() {}\nfunc (Till) Open() {}\nfunc New() {}", "Cart.Total Till.Open shop,/.New"},
		{Go, "package kit\nfunc clone() { use(m.prototype) }\nfunc Reset() {}", "kit,/.clone kit,/.Reset"},
		{C, "int x = a.prototype;\nvoid prototype::run() {}", "/.x prototype.run"},
		{
			Java, "package a.shop;\nclass Cart<T> { int total() { new Task() { public void run() {} }; } enum Kind { BIG } void add() {} }",
			"shop,a,/.Cart Cart.total Cart.run Cart.Kind Kind.BIG Cart.add",
		},
		{CSharp, "namespace A.Shop;\nrecord Item(int N);\nclass Cart : Base { void Add() {} void IList.Clear() {} }", "Shop,A,/.Item Shop,A,/.Cart Cart.Add IList,Cart.Clear"},
		{
			C, "using namespace std;\nnamespace a::shop {\nclass API Cart {\n#define N 1\n enum Kind { BIG }; int size() { } };\n" +
				"std::vector<int> Box<T, U>::items() {}\nCart::~Cart() {}\nvoid run() {}\n}\nint main() {}",
			"shop,a,/.Cart Cart.N Cart.Kind Kind,Cart.BIG Cart.size Box.items Cart.Cart shop,a,/.run /.main",
		},
		{C, "@implementation View\n- (void)draw { }\n@end\nvoid f() {}", "/.View View.draw /.f"},
		{
			Python, "class Cart(\n  Base,\n):\n  def total(self):\n    s = '''\nx\n'''\n  class Meta:\n    def key(): pass\n  def add(): pass\ndef run(): pass",
			"/.Cart Cart.total Cart.Meta Meta.key Cart.add /.run",
		},
		{Ruby, "module Shop\n  class Big::Cart\n    def self.make; end\n  private\n    def empty?; end\n  end\n  def run; end\nend", "/.Shop Big.Cart Cart.make Cart.empty? Shop.run"},
		{PHP, "<?php namespace App\\Shop;\nclass Cart { function total() {} }\nfunction run() {}", "Shop,App,/.Cart Cart.total Shop,App,/.run"},
		{
			Rust, "struct Id(u8);\nimpl<T: A> fmt::Debug for Cart<T>\nwhere T: B { fn fmt() {} }\nmod inner { fn run(f: impl Fn()) {} }\nimpl Till { fn open() {} }",
			"/.Id Debug,Cart.fmt inner,/.run Till.open",
		},
		{
			JavaScript, "class Cart extends mix(A, {}) { total() {} }\nTill.prototype.open = function () {}\nconst api = { get() {} }\nBox.prototype = { size() {} }\nfunction run() {}",
			"/.Cart Cart.total Till.open /.api api,/.get Box.size /.run",
		},
		{Component, "<p>{ it's</p><script>class Cart { total() {} }</script>", "/.Cart Cart.total"},
		{
			Kotlin, "package shop\nclass Id(val n: Int)\nfun run() {}\nclass Cart(f: () -> Unit = {}) { companion object { fun make() {} } }\nfun List<Item>.total() {}",
			"shop,/.Id shop,/.run shop,/.Cart Cart.make List.total",
		},
		{Swift, "extension Cart: Priced { func total() {} }\nfunc run() {}", "Cart.total /.run"},
		{Scala, "package shop\nobject Cart:\n  def total = 1\ndef run = 2", "shop,/.Cart Cart.total shop,/.run"},
	} {
		require.Equal(t, c.want, qualified(c.grammar, c.text), c.text)
	}
}

func TestModulesByPath(t *testing.T) {
	for _, c := range []struct {
		grammar    Grammar
		path, name string
		want       bool
	}{
		{Python, "shop/models/cart.py", "cart", true}, {Python, "shop/models/cart.py", "shop", true}, {Python, "shop/carts.py", "cart", false},
		{Go, "shop/cart/total.go", "cart", true}, {Go, "shop/cart/total.go", "total", false}, {Go, "total.go", "total", false},
		{Rust, "shop-cart/src/lib.rs", "shop_cart", true}, {Java, "shop/Cart.java", "Cart", false},
	} {
		require.Equal(t, c.want, IsModuleOf(c.grammar, []byte(c.path), func(name []byte) bool { return bytes.Equal(name, []byte(c.name)) }), c)
	}
}

func BenchmarkOwnersOf(b *testing.B) {
	_, text := readExample(b, Java)
	found := Find(Java, text, nil)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		for _, owners := range OwnersOf(Java, text, found) {
			owners.InModule()
		}
	}
}
