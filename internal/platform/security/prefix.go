package security

import (
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// PrefixFor returns the prefix by which a token admits a source, or "". It is for the holder, and checks no signature.
func PrefixFor(token, source string) string {
	var grant Grant
	if _, _, err := jwt.NewParser().ParseUnverified(token, &grant); err != nil {
		return ""
	}
	for _, prefix := range append([]string{grant.SourcePrefix}, grant.MorePrefixes...) {
		if strings.HasPrefix(source, prefix) {
			return prefix
		}
	}
	return ""
}
