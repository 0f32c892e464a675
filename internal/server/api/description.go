package api

// Description returns the API's OpenAPI file.
func Description() string { return string(description) }
