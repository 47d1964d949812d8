/** What all parts of the controller share for as long as it leads. */
package io.tidetable.core.controller.context;
