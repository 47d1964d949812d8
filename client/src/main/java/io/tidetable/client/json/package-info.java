/** Events, rows, updates and the status as JSON. */
package io.tidetable.client.json;
