package assayv1

import _ "embed"

// OpenAPI describes the API's JSON form. It is generated from the schema.
//
//go:embed openapi.json
var OpenAPI string
