package test

// guardAt returns the guard of a node's present status, or "".
func guardAt(url string) string {
	var s struct{ Guard string }
	_ = get(url+"/v1/status", &s) // an order without one is refused
	return s.Guard
}
