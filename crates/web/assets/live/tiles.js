// A map on which each pixel takes the colour of the nearest tile.
"use strict";

const NO_TILE = -1;

class TileMap {
  static SIDE = 560;

  /** A model that gives no positions has its tiles shown in rows, by number. */
  constructor(positions, tiles) {
    const columns = Math.ceil(Math.sqrt(tiles));
    positions ??= Array.from({ length: tiles }, (_, tile) => [tile % columns, -Math.floor(tile / columns)]);
    const [east, north] = [0, 1].map((axis) => {
      const sorted = Float64Array.from(positions, (position) => position[axis]).sort();
      return { low: sorted[0], length: sorted.at(-1) - sorted[0] };
    });
    const longer = Math.max(east.length, north.length) || 1;
    const spacing = Math.max(Math.sqrt((east.length * north.length) / tiles), longer / tiles);
    const scale = TileMap.SIDE / (longer + spacing);
    this.tiles = tiles;
    [this.width, this.height] = [east, north].map(({ length }) => Math.ceil((length + spacing) * scale));
    const pixels = positions.map(([x, y]) => [
      (x - east.low + spacing / 2) * scale,
      this.height - (y - north.low + spacing / 2) * scale,
    ]);
    this.nearest = this.claimPixels(pixels, Math.max(1, 1.5 * spacing * scale));
  }

  claimPixels(centres, reach) {
    const nearest = new Int32Array(this.width * this.height).fill(NO_TILE);
    const squares = new Float32Array(nearest.length).fill(reach * reach);
    centres.forEach(([x, y], tile) => {
      for (let row = Math.max(0, Math.floor(y - reach)); row < Math.min(this.height, y + reach); row++) {
        for (
          let column = Math.max(0, Math.floor(x - reach));
          column < Math.min(this.width, x + reach);
          column++
        ) {
          const [pixel, square] = [row * this.width + column, (column + 0.5 - x) ** 2 + (row + 0.5 - y) ** 2];
          if (square < squares[pixel]) [squares[pixel], nearest[pixel]] = [square, tile];
        }
      }
    });
    return nearest;
  }

  /** `colour` gives a tile's red, green and blue, and `describe` its tip. */
  paint(canvas, colour, describe) {
    const colours = new Uint8ClampedArray(4 * this.tiles).fill(255);
    for (let tile = 0; tile < this.tiles; tile++) colours.set(colour(tile), 4 * tile);
    const image = new ImageData(this.width, this.height);
    const [words, pixels] = [colours, image.data].map((bytes) => new Uint32Array(bytes.buffer));
    this.nearest.forEach((tile, pixel) => (pixels[pixel] = tile === NO_TILE ? 0 : words[tile]));
    Object.assign(canvas, { width: this.width, height: this.height });
    canvas.style.objectFit = "contain";
    canvas.getContext("2d").putImageData(image, 0, 0);
    canvas.onpointerleave = (event) => showTip(canvas.nextElementSibling, event, null);
    canvas.onpointermove = (event) => {
      const tile = this.tileAt(canvas, event);
      showTip(canvas.nextElementSibling, event, tile === NO_TILE ? null : describe(tile));
    };
  }

  tileAt({ clientWidth, clientHeight }, { offsetX, offsetY }) {
    const scale = Math.min(clientWidth / this.width, clientHeight / this.height);
    const column = Math.floor((offsetX - clientWidth / 2) / scale + this.width / 2);
    const row = Math.floor((offsetY - clientHeight / 2) / scale + this.height / 2);
    return column >= 0 && column < this.width
      ? (this.nearest[row * this.width + column] ?? NO_TILE)
      : NO_TILE;
  }
}

/** Numbers that are close get hues that are far apart. `shade` runs from -1, darker, to 1, lighter. */
function distinctColour(number, shade = 0) {
  const [hue, lightness] = [(205 + number * 137.508) % 360, 0.6 + 0.17 * shade];
  const spread = 0.45 * Math.min(lightness, 1 - lightness);
  return [0, 8, 4].map((offset) => {
    const sector = (offset + hue / 30) % 12;
    return 255 * (lightness - spread * clamp(Math.min(sector - 3, 9 - sector), -1, 1));
  });
}
