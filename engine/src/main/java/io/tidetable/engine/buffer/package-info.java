/** How the records that wait for a watermark lie in rows. */
package io.tidetable.engine.buffer;
