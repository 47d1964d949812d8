/** What the value of a timer's field means, for all who read rows. */
package io.tidetable.wire.timer;
