//go:build stress

package tier

func init() { stress = true }
