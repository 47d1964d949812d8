/** Admits, fences and removes members, grants their leases, and decides when another voter should lead. */
package io.tidetable.core.controller.membership;
