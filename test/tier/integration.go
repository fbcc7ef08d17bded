//go:build integration

package tier

func init() { integration = true }
