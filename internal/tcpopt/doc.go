// Package tcpopt has the options that every socket on a request's path gets.
package tcpopt
