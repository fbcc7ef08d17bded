package follow

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestASearchThatWasCutGivesTheImportedClassAndIsNotSure(t *testing.T) {
	var namesakes strings.Builder
	for i := range api.DefaultLimit {
		fmt.Fprintf(&namesakes, "-- libs/r%d/x%[1]d/util/Cart.java\npackage x%[1]d.util;\nclass Cart {}\n", i)
	}
	parseMarks(t, `-- libs/other/com/shop/util/Cart.java
package com.shop.util;
class Cart {}
`+namesakes.String()+`-- libs/meant/org/shop/util/Cart.java
package org.shop.util;
class «cart»Cart {}
-- o/r/A.java
import org.shop.util.Cart;
class A { ‹cart?›Cart c; }`).check(t)
}

func TestLinuxGoesFirstAmongManyPlatforms(t *testing.T) {
	var others strings.Builder
	for i := range api.DefaultLimit {
		fmt.Fprintf(&others, "-- o/r/unix/z%d_darwin_amd64.go\npackage unix\nfunc Close() {}\n", i)
	}
	parseMarks(t, others.String()+`-- o/r/unix/z_linux.go
package unix
func «close»Close() {}
-- o/r/main.go
package main
import "example.com/o/r/unix"
var a = unix.‹close?›Close`).check(t)
}

func TestTheNameOfARefFitsNoImport(t *testing.T) {
	around := surroundingsOf(nil, []*module{{path: "Cart"}})
	require.Zero(t, around.fit(File{Repo: "o/r:refs/heads/feature/cart", Path: "billing/things.cs"}))
	require.Equal(t, 1, around.fit(File{Repo: "o/r:refs/heads/dev", Path: "cart/things.cs"}))
}
