/** A cluster's secrets: its certificates, its shared secret and its file of accounts. */
package io.tidetable.node.security;
