/** Operators' calls, and erasures. */
package io.tidetable.client.internal.admin;
