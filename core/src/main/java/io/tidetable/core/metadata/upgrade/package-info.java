/** Brings the control state of earlier releases up to date. Nothing here runs for each event, read or update. */
package io.tidetable.core.metadata.upgrade;
