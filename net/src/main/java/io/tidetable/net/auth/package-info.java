/** Accounts, their file, and the rights that each request needs. */
package io.tidetable.net.auth;
