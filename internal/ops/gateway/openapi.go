package gateway

import (
	_ "embed"
	"strings"

	"quorate/internal/server/api"
)

//go:embed openapi.yaml
var ownDescription string

// description is the gateway's OpenAPI file. Its own part ends among the schemas, and the signers' schemas follow.
func description() string {
	_, schemas, _ := strings.Cut(api.Description(), "\n  schemas:\n")
	return ownDescription + schemas
}
