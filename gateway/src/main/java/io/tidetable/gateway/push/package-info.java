/** Server-sent events: answers that go on for as long as their connections. */
package io.tidetable.gateway.push;
